# Installs a deployment's new nodes, and moves the others to this release, or back to it. Every machine needs systemd.
#
#   ansible-playbook -i deployment/inventory.yaml dist/twinsync-linux-amd64/playbook.yml
#
# The unpacked releases of the machines' architectures must be beside this one.
# --tags stage          only copies the release
# -e reinstall=true     also copies the directories of installed nodes, which reload
# -e device_batch=5     restarts so many devices at once, or a percentage; 10% by default
# A second run continues an interrupted one.

- name: Find the machines
  hosts: all
  tags: stage
  gather_facts: false
  become: true
  any_errors_fatal: true
  tasks:
    - name: Read the architecture
      ansible.builtin.command: uname -m
      register: machine
      changed_when: false
      ignore_unreachable: "{{ twinsync_role == 'device' }}"
    - name: Skip a device that is offline
      ansible.builtin.group_by: {key: "{{ 'offline' if machine.unreachable | default(false) else 'online' }}"}
      changed_when: false

- name: Copy the release
  hosts: online
  tags: stage
  gather_facts: false
  become: true
  any_errors_fatal: true
  vars:
    architectures: {x86_64: amd64, aarch64: arm64}
  tasks:
    # The copy would race with that of another node on the same machine.
    - name: Create the release's directory
      ansible.builtin.file: {path: /var/lib/twinsync-release, state: directory, mode: "0755"}
    - name: Copy the release
      ansible.builtin.copy:
        src: "{{ playbook_dir }}/../twinsync-linux-{{ architectures[machine.stdout] | default('arm') }}/"
        dest: /var/lib/twinsync-release/
        mode: preserve
    - name: Check that the binary runs
      ansible.builtin.command: /var/lib/twinsync-release/twinsync --version
      changed_when: false

- name: Install the new nodes
  hosts: online
  gather_facts: false
  become: true
  any_errors_fatal: true
  tasks:
    - name: Find the installed node
      ansible.builtin.stat: {path: "/var/lib/twinsync/{{ twinsync_instance }}/config.yaml", get_checksum: false}
      register: installed
    - when: not installed.stat.exists or reinstall | default(false) | bool
      block:
        - name: Create a private directory
          ansible.builtin.tempfile: {state: directory}
          register: temporary
        - name: Create the node's directory
          ansible.builtin.file: {path: "{{ temporary.path }}/{{ twinsync_instance }}", state: directory, mode: "0700"}
        - name: List the node's files
          ansible.builtin.find: {paths: ["{{ inventory_dir }}/{{ twinsync_directory }}"]}
          delegate_to: localhost
          become: false
          register: listing
        - name: Copy the node's files
          ansible.builtin.copy: {src: "{{ item }}", dest: "{{ temporary.path }}/{{ twinsync_instance }}/", mode: "0600"}
          loop: "{{ listing.files | map(attribute='path') | list }}"
          diff: false
        - name: Install the node
          ansible.builtin.command:
            argv: [/var/lib/twinsync-release/install, "{{ temporary.path }}/{{ twinsync_instance }}"]
      always:
        - name: Delete the private directory
          ansible.builtin.file: {path: "{{ temporary.path }}", state: absent}
          when: temporary.path is defined

# No twin is ready while another is down.
- name: Start the twins that do not run
  hosts: twins
  gather_facts: false
  become: true
  any_errors_fatal: true
  tasks:
    - &compare
      name: Compare the running binary with the release
      ansible.builtin.shell: >
        cmp -s /var/lib/twinsync-release/twinsync
        /proc/$(systemctl show --value -p MainPID twinsync-{{ twinsync_role }}@{{ twinsync_instance }})/exe
      register: comparison
      changed_when: false
      failed_when: false
    - when: comparison.rc > 1
      block:
        - &restart
          name: Restart the node
          ansible.builtin.shell: >
            /var/lib/twinsync-release/install && systemctl daemon-reload &&
            systemctl restart twinsync-{{ twinsync_role }}@{{ twinsync_instance }}

# A failure ends the playbook, so at most one twin or gateway is down.
- name: Restart the twins, and then the gateways, one at a time
  hosts: twins:gateways
  gather_facts: false
  become: true
  serial: 1
  any_errors_fatal: true
  vars:
    twin: "{{ inventory_hostname if twinsync_role == 'twin' else groups.twins[0] }}"
  tasks:
    - *compare
    - when: comparison.rc != 0
      block:
        # A gateway that does not run is started at once.
        - &wait
          name: Wait for /readyz
          when: comparison.rc == 1
          # The request goes to loopback, and has no secret.
          ansible.builtin.uri: {url: "{{ hostvars[twin].twinsync_ready_url }}", validate_certs: false, use_proxy: false}
          delegate_to: "{{ twin }}"
          register: readiness
          until: readiness.status == 200
          retries: 1800
          delay: 2
        - *restart
        # /readyz does not cover a gateway without devices.
        - name: Let the gateway connect
          ansible.builtin.wait_for: {timeout: "{{ gateway_pause_s | default(15) }}"}
          when: twinsync_role == 'gateway'
        - &check
          name: Check that the node has kept running
          ansible.builtin.shell: >
            sleep 2 && cmp /var/lib/twinsync-release/twinsync
            /proc/$(systemctl show --value -p MainPID twinsync-{{ twinsync_role }}@{{ twinsync_instance }})/exe
          changed_when: false
        - *wait

- name: Restart the devices
  hosts: devices:&online
  gather_facts: false
  become: true
  serial: "{{ device_batch | default('10%') }}"
  max_fail_percentage: 0
  tasks:
    - *compare
    - when: comparison.rc != 0
      block: [*restart, *check]
