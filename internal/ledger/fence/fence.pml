/*
 * The fence over an abstract Raft, for Spin. "make check-fence" runs it.
 *
 * It tries every order of votes, appends, answers and reboots within its bounds, and checks that
 * no term has two leaders, and that every later leader has the entry x if node 0 committed it.
 * The simulation covers the real code, with payloads and changes of membership, but by chance.
 *
 * A message takes effect at once, and what a leader or candidate was told stays told when the
 * teller forgets it. A log is its last position, 8 * term + n, and whether it has x. At the
 * start node 0 leads term 1, and has just appended x.
 *
 * The bounds: N nodes, TERMS terms and REBOOTS reboots, of nodes in the mask MAY_REBOOT. Those in
 * MAY_FORGET may also come back with their first disk, and those in MAY_STAND may be candidates.
 * WAYS back are 1 for the roll call, 2 for tickets, 3 for both.
 * NO_FENCE, ONE_ROUND, NO_BEST, NO_FLOOR and EARLY_TICKET each take something out, and must each be found.
 */

#define BIT(i) (1 << (i))
#define IN(i, mask) (((mask) >> (i)) & 1)
#define ADD(i, mask) mask = mask | BIT(i)
#define DROP(i, mask) mask = mask & ~BIT(i)
#define ALL (BIT(N) - 1)
#define MAJORITY(m) (2 * (IN(0, m) + IN(1, m) + IN(2, m) + IN(3, m) + IN(4, m)) > N)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define FIRST 8

/* Raft. voted, has_x, leads and stands are masks of nodes, and led is one of terms. */
byte term[N] = 1, last[N] = FIRST;
byte voted = ALL, has_x, leads, stands, led = BIT(1);
byte backing[N]; /* who voted for a candidate, or has a leader's last entry */
byte x_backing;  /* who has acknowledged x to node 0 in term 1 */
bit x_committed, x_dropped;
byte reboots;

/* The fence. */
#define TRUSTED 0
#define ROUND1 1
#define ROUND2 2
#define PERMITTED 3
byte fence[N], heard[N];
byte vote_above[N], follow_from[N], best[N], caught_up[N];
byte tickets[N]; /* the nodes whose tickets a leader has appended */

#define SILENT(i) (fence[i] == ROUND1 || fence[i] == ROUND2)
#define FOLLOWS(i, t) (t >= term[i] && (fence[i] == TRUSTED || fence[i] == PERMITTED && t >= follow_from[i]))
#define VOTES(i, t, l) (l >= last[i] && (t > term[i] || t == term[i] && !IN(i, voted)) && \
	(fence[i] == TRUSTED || fence[i] == PERMITTED && t > vote_above[i] && l >= best[i]))
#ifdef EARLY_TICKET
#define TICKETS_COMMITTED(i) true
#else
#define TICKETS_COMMITTED(i) MAJORITY(backing[i])
#endif

hidden byte k;

inline step_down(n) {
	DROP(n, leads); DROP(n, stands); backing[n] = 0; tickets[n] = 0;
	x_backing = (n == 0 -> 0 : x_backing)
}

inline enter(n, t) {
	if :: t > term[n] -> term[n] = t; DROP(n, voted); step_down(n) :: else fi
}

inline set_fence(n, state, above, from, least, enough) {
	fence[n] = state; heard[n] = 0;
	vote_above[n] = above; follow_from[n] = from; best[n] = least; caught_up[n] = enough
}

inline logged(n) {
	if :: fence[n] == PERMITTED && last[n] >= caught_up[n] -> set_fence(n, TRUSTED, 0, 0, 0, 0) :: else fi
}

inline reboot(n) {
	for (k : 0 .. N - 1) { DROP(n, tickets[k]) }
	reboots++; step_down(n);
#ifndef NO_FENCE
	set_fence(n, ROUND1, 0, 0, 0, 0)
#endif
}

inline end_round(n) {
	vote_above[n] = MAX(vote_above[n], term[n]); best[n] = MAX(best[n], last[n]); heard[n] = 0;
#ifdef ONE_ROUND
	fence[n] = PERMITTED;
#else
	fence[n]++;
#endif
#ifdef NO_BEST
	best[n] = 0;
#endif
#ifdef NO_FLOOR
	vote_above[n] = 0;
#endif
	if
	:: fence[n] == PERMITTED -> follow_from[n] = vote_above[n] + 1; caught_up[n] = 8 * follow_from[n]; enter(n, vote_above[n])
	:: else
	fi
}

/* What node i may do by itself. */
proctype alone(byte i) {
end:	do
	:: d_step { reboots < REBOOTS && IN(i, MAY_REBOOT) -> reboot(i) }
	:: d_step { reboots < REBOOTS && IN(i, MAY_FORGET) -> reboot(i); term[i] = 1; ADD(i, voted); last[i] = FIRST; DROP(i, has_x) }
	:: d_step { IN(i, MAY_STAND) && term[i] < TERMS && !IN(i, leads) && VOTES(i, term[i] + 1, last[i]) ->
		term[i]++; ADD(i, voted); ADD(i, stands); backing[i] = BIT(i) }
	:: d_step { IN(i, stands) && MAJORITY(backing[i]) ->
		assert(!IN(term[i], led));
		ADD(term[i], led); DROP(i, stands); ADD(i, leads); last[i] = 8 * term[i]; backing[i] = BIT(i); logged(i);
		x_dropped = x_dropped || !IN(i, has_x);
		assert(!(x_committed && x_dropped)) }
	od
}

/* What node i may do with node j. */
proctype pair(byte i, j) {
end:	do
	/* j votes for i */
	:: d_step { IN(i, stands) && VOTES(j, term[i], last[i]) -> enter(j, term[i]); ADD(j, voted); ADD(j, backing[i]) }
	/* j takes the log of leader i */
	:: d_step { IN(i, leads) && FOLLOWS(j, term[i]) && !IN(j, backing[i]) ->
		enter(j, term[i]); step_down(j); last[j] = last[i]; DROP(j, has_x); has_x = has_x | IN(i, has_x) << j; logged(j);
		ADD(j, backing[i]); x_backing = x_backing | (term[i] == 1) << j;
		x_committed = x_committed || MAJORITY(x_backing);
		assert(!(x_committed && x_dropped)) }
	/* j answers the roll call of i */
	:: d_step { WAYS & 1 && SILENT(i) && !IN(j, heard[i]) ->
		ADD(j, heard[i]); vote_above[i] = MAX(vote_above[i], term[j]); best[i] = MAX(best[i], last[j]);
		if :: (heard[i] | BIT(i)) == ALL -> end_round(i) :: else fi }
	/* leader i appends the ticket of j */
	:: d_step { WAYS & 2 && IN(i, leads) && SILENT(j) && !IN(j, tickets[i]) -> ADD(j, tickets[i]); last[i]++; backing[i] = BIT(i) }
	/* leader i readmits j */
	:: d_step { IN(j, tickets[i]) && SILENT(j) && TICKETS_COMMITTED(i) -> set_fence(j, PERMITTED, term[i], term[i], last[i], last[i]) }
	od
}

init {
	byte i, j;
	atomic {
		leads = 1; has_x = 1; backing[0] = 1; x_backing = 1; last[0] = FIRST + 1;
		for (i : 0 .. N - 1) {
			run alone(i);
			for (j : 0 .. N - 1) { if :: i != j -> run pair(i, j) :: else fi }
		}
	}
}
