/*
 * The restart rules of recovery.go, clean_stop.go and exclusion.go for one site of three voters. check-model runs it.
 *
 * Raft is reduced to its premise: two replicas make a decision (an election or a commit), and one of them must know the
 * previous decision. A log, a floor or a target is therefore one bit, which says whether it holds the newest decision.
 * Older ones compare as equal, which allows more than the code does. Promises begin and end at any time, so the result
 * does not depend on a timeout. Reports are lost, repeated, and delayed past later ones. One disk at a time is old.
 */

#ifndef MAX_RESTARTS
#define MAX_RESTARTS 2
#endif
#ifndef MAX_PROMISES
#define MAX_PROMISES 1
#endif

#define NONE 3
#define PAIR(from, to) ((from) * 3 + (to))
#define THIRD(a, b) (3 - (a) - (b))
#define IS_IN_FORCE(sequence) ((sequence) % 2 == 1)

#ifdef WITHOUT_CONFIRMED_RELEASE
#define IS_BOUND(a, b) IS_IN_FORCE(given[PAIR(a, b)])
#else
#define IS_BOUND(a, b) (IS_IN_FORCE(given[PAIR(a, b)]) || confirmed[PAIR(a, b)] < given[PAIR(a, b)])
#endif
#ifdef WITHOUT_RECOVERED_TARGET
#define MAY_BE_TARGET(report) true
#else
#define MAY_BE_TARGET(report) report.isRecovered
#endif
#ifdef WITHOUT_PARTNER_AS_WITNESS
#define MAY_BE_WITNESS(a, b) true
#else
#define MAY_BE_WITNESS(a, b) !IS_BOUND(a, THIRD(a, b))
#endif
#define ACCEPTS(a, b) (state[a] != AWAITING && !IS_BOUND(a, THIRD(a, b)))
#define IS_RECOVERED(a) (state[a] == RECOVERED)
/* A leader has recovered, and its voter judges it by the voter's floor. */
#define MAY_LEAD(a, b) (IS_RECOVERED(a) && ACCEPTS(a, b) && ACCEPTS(b, a) && log[a] >= log[b] && log[a] >= floor[b])

mtype = { RECOVERED, AWAITING, CATCHING_UP };
mtype state[3] = RECOVERED;
bit log[3] = 1;
bit floor[3];
bit hasAnswer[9];
byte oldDisk = NONE;
byte restartCount, promiseCount;

/* The record of a clean stop, and how many later processes its witness has counted, up to 2. */
byte witness[3] = NONE;
byte laterProcessCount[3];
bit stoppedLog[3], isProcessCounted[3];

/* Indexed by the replica and its partner. */
byte given[9], held[9], confirmed[9];
bit hasTarget[9], target[9], isCovered[9];

typedef Report {
	byte from = NONE, to = NONE, givenSequence, heldSequence;
	bit last, isRecovered, coversReceiver, provesCleanStop
};
Report current, delayed;
byte a, b, i;

inline clearReport(report) {
	report.from = NONE; report.to = NONE; report.givenSequence = 0; report.heldSequence = 0;
	report.last = 0; report.isRecovered = 0; report.coversReceiver = 0; report.provesCleanStop = 0
}

inline sendReport(report) {
	if
	:: witness[b] == a && !isProcessCounted[b] ->
		isProcessCounted[b] = 1;
		laterProcessCount[b] = (laterProcessCount[b] == 0 -> 1 : 2)
	:: else
	fi;
	report.from = a; report.to = b;
	report.givenSequence = given[PAIR(a, b)]; report.heldSequence = held[PAIR(a, b)];
	report.last = log[a]; report.isRecovered = IS_RECOVERED(a);
	report.coversReceiver = isCovered[PAIR(a, b)];
	report.provesCleanStop = witness[b] == a && laterProcessCount[b] == 1
}

inline setHeld(pair, sequence) {
	if
	:: sequence > held[pair] -> held[pair] = sequence; hasTarget[pair] = 0; target[pair] = 0; isCovered[pair] = 0
	:: else
	fi
}

inline receiveReport(report) {
	a = report.to; b = report.from; i = PAIR(a, b);
#ifndef WITHOUT_ADOPTION
	given[i] = (report.heldSequence > given[i] -> report.heldSequence : given[i]);
#endif
	confirmed[i] = (report.heldSequence > confirmed[i] -> report.heldSequence : confirmed[i]);
	setHeld(i, report.givenSequence);
	if
	:: report.givenSequence == held[i] && IS_IN_FORCE(held[i]) && !hasTarget[i] && MAY_BE_TARGET(report) ->
		hasTarget[i] = 1; target[i] = report.last
	:: else
	fi;
	if
	:: state[a] == AWAITING ->
		hasAnswer[i] = 1;
		floor[a] = floor[a] | report.last;
		if
		:: hasAnswer[PAIR(a, THIRD(a, b))] || report.coversReceiver || report.provesCleanStop ->
			state[a] = CATCHING_UP; hasAnswer[i] = 0; hasAnswer[PAIR(a, THIRD(a, b))] = 0
		:: else
		fi
	:: else
	fi
}

inline restart() {
	restartCount++;
	state[a] = AWAITING; floor[a] = 0; isProcessCounted[a] = 0;
	for (b : 0 .. 2) {
		i = PAIR(a, b);
		given[i] = 0; held[i] = 0; confirmed[i] = 0; hasTarget[i] = 0; target[i] = 0; isCovered[i] = 0; hasAnswer[i] = 0;
		if
		:: witness[b] == a -> laterProcessCount[b] = 2
		:: else
		fi
	}
	/* A new challenge ends the session. */
	if
	:: delayed.from == a || delayed.to == a -> clearReport(delayed)
	:: else
	fi
}

inline decide() {
	assert(log[a]);
	for (i : 0 .. 8) { target[i] = 0 }
	for (i : 0 .. 2) { log[i] = 0; floor[i] = 0; stoppedLog[i] = 0 }
	delayed.last = 0;
	log[a] = 1; log[b] = 1
}

/* The steps that the code takes as soon as it can. */
inline settle() {
	for (a : 0 .. 2) {
		if
		:: state[a] == CATCHING_UP && log[a] >= floor[a] -> state[a] = RECOVERED; floor[a] = 0
		:: else
		fi;
		if
		:: oldDisk == a && IS_RECOVERED(a) && log[a] -> oldDisk = NONE
		:: else
		fi;
		if
		:: laterProcessCount[a] == 2 ->
			witness[a] = NONE; laterProcessCount[a] = 0; stoppedLog[a] = 0; isProcessCounted[a] = 0
		:: else
		fi;
		for (b : 0 .. 2) {
			i = PAIR(a, b);
#ifdef WITHOUT_COVER
			isCovered[i] = hasTarget[i];
#else
			isCovered[i] = isCovered[i] || hasTarget[i] && log[a] >= target[i];
#endif
			target[i] = target[i] && !isCovered[i]
		}
	}
	a = 0; b = 0; i = 0
}

active proctype site() {
	do
	:: atomic {
		if :: a = 0 :: a = 1 :: a = 2 fi;
		if :: b = (a + 1) % 3 :: b = (a + 2) % 3 fi;
		if
		:: d_step { MAY_LEAD(a, b) -> decide() }
		:: MAY_LEAD(a, b) -> log[b] = log[a]
		:: d_step { sendReport(current); receiveReport(current); clearReport(current) }
		:: d_step { delayed.from == NONE -> sendReport(delayed) }
		:: d_step { delayed.from != NONE -> receiveReport(delayed) }
		:: d_step { clearReport(delayed) }
		:: promiseCount < MAX_PROMISES && IS_RECOVERED(a) && !IS_BOUND(a, b) && !IS_BOUND(a, THIRD(a, b)) ->
			/* The code promises only to a peer that it hears. */
			d_step {
				promiseCount++;
				i = a; a = b; b = i;
				sendReport(current); receiveReport(current); clearReport(current);
				given[i] = given[i] + (IS_BOUND(a, b) -> 0 : 1)
			}
		:: IS_IN_FORCE(given[PAIR(a, b)]) -> given[PAIR(a, b)]++
		:: d_step { IS_IN_FORCE(held[PAIR(a, b)]) -> i = held[PAIR(a, b)] + 1; setHeld(PAIR(a, b), i) }
		:: restartCount < MAX_RESTARTS ->
			if
			:: skip /* a crash */
			:: IS_RECOVERED(a) && MAY_BE_WITNESS(a, b) -> witness[a] = b; laterProcessCount[a] = 0; stoppedLog[a] = log[a]
			:: oldDisk == NONE || oldDisk == a ->
				oldDisk = a;
				if
				:: witness[a] != NONE -> log[a] = stoppedLog[a]
				:: log[a] = 0; witness[a] = NONE; laterProcessCount[a] = 0; stoppedLog[a] = 0
				fi
			fi;
			d_step { restart() }
		fi;
		d_step { settle() }
	}
	od
}
