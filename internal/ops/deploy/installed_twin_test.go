package deploy

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func loadTwin(t *testing.T, directory string) (settings config.Twin) {
	expect.NoError(t, config.Load(filepath.Join(directory, "twin-1", configName), &settings))
	return settings
}

func TestTwinWithoutDataRefusesARevisionThatForksFromItsCachedOne(t *testing.T) {
	current, stale := createCopies(t)
	editFile(t, filepath.Join(current, "channels.csv"), "0.02", "0.04")
	cached := applyRevision(current)
	editFile(t, filepath.Join(stale, "channels.csv"), "0.02", "0.03")
	applyRevision(stale)
	editFile(t, filepath.Join(stale, "channels.csv"), "0.03", "0.05")
	expect.Equal(t, "the fork is the higher revision", applyRevision(stale).Number > cached.Number, true)
	expect.NoError(t, os.WriteFile(filepath.Join(stale, "twin-1", credentialName+".revision"), cached.Encode(), 0o600))
	settings := loadTwin(t, stale)
	expect.Equal(t, "the revision", settings.GetRevision().Number, cached.Number)
}

func TestProvisionalTwinTrustsTheAuthoritiesOfItsInstalledRevision(t *testing.T) {
	directory := expect.Must(createDeployment(t, channelList))
	credentialPath := filepath.Join(directory, "twin-1", credentialName)
	installedCredential := expect.Must(os.ReadFile(credentialPath))
	expect.NoError(t, expect.Must(PrepareNextAuthority(directory, applyRevision(directory))).Write())
	expect.NoError(t, os.WriteFile(credentialPath, installedCredential, 0o600))
	applyRevision(directory)
	settings := loadTwin(t, directory)
	config.NewFollower(settings.NewProvisional(), config.FollowerOptions[config.Twin]{
		Logger: slog.New(slog.DiscardHandler),
	})
	expect.Equal(t, "the authority count", len(expect.Must(pki.Load(credentialPath)).ListCertificates()), 2)
}

func TestTwinReportsAPlannedAlertmanagerUntilItsFileHasIt(t *testing.T) {
	directory, installed := expect.Must(createDeployment(t, channelList)), t.TempDir()
	expect.NoError(t, os.CopyFS(installed, os.DirFS(directory)))
	follower := config.NewFollower(loadTwin(t, installed), config.FollowerOptions[config.Twin]{
		Apply: func(config.Twin) ([]string, error) { return nil, nil }, Logger: slog.New(slog.DiscardHandler),
	})
	editFile(t, filepath.Join(directory, PlanName), "tokens:", "alertmanagers: [http://alerts.example]\ntokens:")
	applied := applyRevision(directory)
	expect.NoError(t, follower.Deliver(applied.Encode()))
	expectText(t, follower.GetState().DescribeDifference(applied.Number), "does not notify the plan's alertmanagers")
	expect.NoError(t, os.WriteFile(filepath.Join(installed, "twin-1", configName),
		[]byte(readText(directory, "twin-1/"+configName)), 0o600), follower.ReloadFile())
	expect.Equal(t, "the difference", follower.GetState().DescribeDifference(applied.Number), "")
}
