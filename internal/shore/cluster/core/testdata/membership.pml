/*
 * The restart rules of recovery.go and exclusion.go while a site moves among five nodes. check-model runs it.
 *
 * A log is the number of decisions that it holds, and a decision is an election with a commit. A move takes two: one
 * enters a joint configuration, and one leaves it. A follower learns of a commit late, so its configuration can lack
 * the last decision of its log. A node that is no voter can delete its replica, and later join as a new member. That
 * also stands for a node that has left the topology.
 *
 * By symmetry only node 0 restarts, once, on its present disk or an older one, and it promises only to node 1. It reads
 * its answers in one step, and the first move is to node 3. exclusion.pml covers the reports that begin and end a
 * promise. The responses of learners, which count toward no decision, are left out.
 */

#ifndef MAX_DECISIONS
#define MAX_DECISIONS 5
#endif

#define NODE_COUNT 5
#define ALL_NODES 31
#define NO_REPLICA 255
#define BIT(node) (1 << (node))
#define HAS(set, node) (((set) >> (node)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define VOTERS(index) (incoming[index] | outgoing[index])
#define IS_QUORUM(set, index) (COUNT((set) & incoming[index]) >= 2 && COUNT((set) & outgoing[index]) >= 2)
/* The node still has the member that the configuration after decision index names. */
#define IS_MEMBER(node, index) (HAS(VOTERS(index), node) && joinIndex[node] <= (index))

/* The configuration after each decision. Outside a joint one, outgoing equals incoming. */
byte incoming[MAX_DECISIONS + 1], outgoing[MAX_DECISIONS + 1];
byte decisionCount;
byte log[NODE_COUNT], applied[NODE_COUNT], joinIndex[NODE_COUNT];

/* The state of node 0. */
bool hasRestarted, isAwaiting, isBound;
byte floor, target;

byte leader, node, other, nodes, newest;
bool isValid;

inline chooseNode(result) { if :: result = 0 :: result = 1 :: result = 2 :: result = 3 :: result = 4 fi }

/* Adds any subset of candidates to nodes. */
inline chooseNodes(candidates) {
	for (node : 0 .. NODE_COUNT - 1) {
		if :: HAS(candidates, node) && !HAS(nodes, node) -> nodes = nodes | BIT(node) :: skip fi
	}
	node = 0
}

/* Sets isValid if nodes elect leader, and commit with it. */
inline checkQuorum() {
	isValid = IS_QUORUM(nodes, applied[leader]);
	for (node : 0 .. NODE_COUNT - 1) {
		isValid = isValid && (!HAS(nodes, node) || IS_MEMBER(node, applied[leader]) && log[leader] >= log[node])
	}
	isValid = isValid && (!HAS(nodes, 0) || !isAwaiting && log[leader] >= floor);
#ifndef WITHOUT_IGNORING
	isValid = isValid && (!HAS(nodes, 0) || !isBound || leader == 1 || leader == 0 && nodes == 3)
#endif
}

inline decide() {
	assert(log[leader] == decisionCount);
	incoming[decisionCount + 1] = incoming[decisionCount]; outgoing[decisionCount + 1] = outgoing[decisionCount];
	if
	:: skip
	:: applied[leader] == decisionCount && incoming[decisionCount] != outgoing[decisionCount] ->
		outgoing[decisionCount + 1] = incoming[decisionCount]
	:: applied[leader] == decisionCount && incoming[decisionCount] == outgoing[decisionCount] ->
		chooseNode(node); chooseNode(other);
		if
		:: HAS(incoming[decisionCount], node) && node != leader && !HAS(incoming[decisionCount], other) &&
			(other != 4 || decisionCount > 0 && incoming[decisionCount] != incoming[0]) ->
			incoming[decisionCount + 1] = incoming[decisionCount] & ~BIT(node) | BIT(other);
			log[other] = decisionCount; applied[other] = decisionCount;
			joinIndex[other] = (joinIndex[other] == NO_REPLICA -> decisionCount + 1 : joinIndex[other])
		:: else
		fi
	fi;
	for (node : 0 .. NODE_COUNT - 1) {
		if
		:: HAS(nodes, node) -> log[node] = decisionCount + 1; applied[node] = decisionCount
		:: else
		fi
	}
	decisionCount++;
	applied[leader] = decisionCount
}

/* Ends the wait of node 0 if the answers of nodes suffice. */
inline receiveAnswers() {
	for (node : 0 .. NODE_COUNT - 1) {
		newest = (HAS(nodes, node) && applied[node] > newest -> applied[node] : newest)
	}
	isValid = (VOTERS(newest) & ~nodes) == 0;
	for (node : 1 .. NODE_COUNT - 1) {
#ifndef WITHOUT_WITNESSES
		isValid = isValid && (!HAS(VOTERS(newest), node) || IS_MEMBER(node, newest) || nodes == ALL_NODES);
#endif
		other = (HAS(nodes, node) && IS_MEMBER(node, newest) && IS_MEMBER(node, applied[node]) && log[node] > other ->
			log[node] : other)
	}
	if
	:: isBound && HAS(nodes, 1) && log[1] >= target && IS_MEMBER(1, applied[1]) && IS_QUORUM(3, applied[1]) ->
		isAwaiting = false; floor = log[1]
	:: else ->
		if
		:: isValid -> isAwaiting = false; floor = other
		:: else
		fi
	fi
}

active proctype site() {
	d_step { incoming[0] = 7; outgoing[0] = 7; joinIndex[3] = NO_REPLICA; joinIndex[4] = NO_REPLICA }
	do
	:: atomic {
		if
		:: decisionCount < MAX_DECISIONS ->
			chooseNode(leader);
			nodes = BIT(leader);
			other = (IS_MEMBER(leader, applied[leader]) -> VOTERS(applied[leader]) : 0);
			chooseNodes(other);
			d_step { checkQuorum() }
			if
			:: isValid -> decide()
			:: else
			fi
		:: chooseNode(node);
			if
			:: IS_MEMBER(node, decisionCount) && (node != 0 || !isAwaiting) ->
				log[node] = decisionCount; applied[node] = decisionCount
			:: node != 0 && !HAS(VOTERS(decisionCount), node) ->
				joinIndex[node] = NO_REPLICA; log[node] = 0; applied[node] = 0;
				isBound = isBound && node != 1
			:: skip
			fi
		:: !hasRestarted ->
			hasRestarted = true; isAwaiting = true;
			do
			:: log[0] > 0 -> log[0]--; applied[0] = log[0]
			:: log[0] > 0 && applied[0] == log[0] -> applied[0]--
			:: break
			od
		:: isAwaiting -> nodes = BIT(0); chooseNodes(ALL_NODES); d_step { receiveAnswers() }
		:: !hasRestarted && !isBound && IS_MEMBER(1, applied[0]) && IS_QUORUM(3, applied[0]) ->
			isBound = true; target = log[0]
		:: isBound -> isBound = false
		fi;
		d_step {
			floor = (log[0] >= floor -> 0 : floor);
			target = (isBound && log[1] < target -> target : 0);
			leader = 0; node = 0; other = 0; nodes = 0; newest = 0; isValid = false
		}
	}
	od
}
