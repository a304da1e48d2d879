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
 * WAYS back are the sum of 1 for the roll call, 2 for tickets, 4 for a deposited marker and 8 for an operator's word.
 * NO_FENCE, ONE_ROUND, NO_BEST, NO_FLOOR and EARLY_TICKET each take something out, and must each be found.
 *
 * With JOINT, N is 4, and nodes JOINT and JOINT + 1 are the two voters of a zone whose vote is moving. A majority must
 * then be one with each of them. EITHER_MAJORITY asks for only one of the two, and must be found.
 *
 * With deposits, each node in MAY_DEPOSIT may shut down cleanly once, and leave its marker with a node in
 * MAY_HOLD. An image of its disk is taken just then. If the node is in MAY_FORGET, it may be put back to
 * that image at any later time. Node 0 then appends x whenever it likes, so that x can follow a ticket.
 * These take out a safeguard of deposits, and must each be found too:
 *
 *   NO_ERASE           the node keeps its own marker as well, and its machine does not reboot after all
 *   TWO_HOLDERS        a second node gets the marker too
 *   RETURN_AGAIN       the holder returns the marker to any number of processes
 *   NO_CLAIM           the holder keeps it for a later process, having only answered the roll call of one
 *   NO_MATCH           the returned marker is not compared with the disk
 *   IGNORE_TICKETS     a node confirms although its log has the ticket of an earlier process
 *   HOLDER_ALONE       the holder's confirmation is enough, without a majority
 *   DOUBTFUL_CONFIRMS  a node confirms although it cannot show that its own disk is current
 *
 * An operator vouches for any disk that has lost nothing, and its roll call may then excuse any voter. These must be found:
 *
 *   FALSE_VOUCH        the operator vouches for a disk that was put back
 *   EXCUSE_HOLDER      a voter is excused although it still holds the node's marker
 *
 * A roll call through another node needs no step of its own: an answer takes effect at once here, by whichever way it came,
 * and NO_CLAIM shows that it must claim the deposit. Evidence against a disk acts as a reboot does.
 */

#define DEPOSITS (WAYS & 4)
#define VOUCHES (WAYS & 8)

#define BIT(i) (1 << (i))
#define IN(i, mask) (((mask) >> (i)) & 1)
#define ADD(i, mask) mask = mask | BIT(i)
#define DROP(i, mask) mask = mask & ~BIT(i)
#define ALL (BIT(N) - 1)
#ifdef JOINT
#define JOINT_A ((JOINT + 2) % 4)
#define JOINT_B ((JOINT + 3) % 4)
#define MAJORITY_WITH(i, m) (IN(JOINT_A, m) + IN(JOINT_B, m) + IN(i, m) >= 2)
#ifdef EITHER_MAJORITY
#define MAJORITY(m) (MAJORITY_WITH(JOINT, m) || MAJORITY_WITH(JOINT + 1, m))
#else
#define MAJORITY(m) (MAJORITY_WITH(JOINT, m) && MAJORITY_WITH(JOINT + 1, m))
#endif
#else
#define MAJORITY(m) (2 * (IN(0, m) + IN(1, m) + IN(2, m) + IN(3, m) + IN(4, m)) > N)
#endif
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

#if DEPOSITS
/* Deposits. The single bytes are masks of the nodes that have deposited their markers. */
byte deposited;
byte holders[N];   /* who has the node's marker, and has not heard a later process of it */
byte returning[N]; /* who has it, and would return it to the node's present process only */
byte returned;     /* the present process has its marker back, and it matches the disk */
byte confirmed[N]; /* who has told the present process that no earlier one was readmitted */
/* Whose tickets a log has, of those appended since their deposits: of present processes, and of earlier ones. */
byte present_tickets[N], earlier_tickets[N];
/* The image of the disk at the shutdown. */
byte image_term[N], image_last[N], image_present[N], image_earlier[N], image_voted, image_has_x;
bit x_appended;

#define COPY(i, to, from) to = (to & ~BIT(i)) | (from & BIT(i))
/* A real marker differs after any write. This one matches more often, which can only add to what is found. */
#ifdef NO_MATCH
#define MATCHES(i) true
#else
#define MATCHES(i) (term[i] == image_term[i] && last[i] == image_last[i] && IN(i, voted) == IN(i, image_voted))
#endif
#ifdef IGNORE_TICKETS
#define KNOWS_OF_A_RETURN(j, i) false
#else
#define KNOWS_OF_A_RETURN(j, i) IN(i, earlier_tickets[j])
#endif
#ifdef DOUBTFUL_CONFIRMS
#define MAY_CONFIRM(j) true
#else
#define MAY_CONFIRM(j) (fence[j] == TRUSTED)
#endif
#ifdef HOLDER_ALONE
#define CONFIRMED(i) (confirmed[i] & returning[i])
#else
#define CONFIRMED(i) MAJORITY(confirmed[i] | BIT(i))
#endif
#else
#define x_appended true
#endif

#if VOUCHES
byte forgot; /* the nodes that have been put back, and have not caught up since */
#ifdef FALSE_VOUCH
#define VOUCHED(i) true
#else
#define VOUCHED(i) !IN(i, forgot)
#endif
#if DEPOSITS && !defined(EXCUSE_HOLDER)
#define MAY_EXCUSE(j, i) !IN(j, holders[i])
#else
#define MAY_EXCUSE(j, i) true
#endif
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
#if VOUCHES
	forgot = (state == TRUSTED -> forgot & ~BIT(n) : forgot);
#endif
#if DEPOSITS
	DROP(n, returned); confirmed[n] = 0;
#endif
	vote_above[n] = above; follow_from[n] = from; best[n] = least; caught_up[n] = enough
}

inline logged(n) {
	if :: fence[n] == PERMITTED && last[n] >= caught_up[n] -> set_fence(n, TRUSTED, 0, 0, 0, 0) :: else fi
}

/* The markers that a node holds for others are in its memory, and its tickets are now those of an earlier process. */
inline end_process(n) {
	for (k : 0 .. N - 1) {
		DROP(n, tickets[k]);
#if DEPOSITS
		DROP(n, holders[k]); DROP(n, returning[k]);
		earlier_tickets[k] = earlier_tickets[k] | present_tickets[k] & BIT(n); DROP(n, present_tickets[k]);
		image_earlier[k] = image_earlier[k] | image_present[k] & BIT(n); DROP(n, image_present[k]);
#endif
	}
#if DEPOSITS
#ifdef RETURN_AGAIN
	holders[n] = holders[n] | returning[n];
#endif
	returning[n] = 0;
#endif
	reboots++; step_down(n)
}

inline reboot(n) {
	end_process(n);
#ifndef NO_FENCE
	set_fence(n, ROUND1, 0, 0, 0, 0)
#endif
}

inline first_disk(n) {
#if VOUCHES
	ADD(n, forgot);
#endif
#if DEPOSITS
	present_tickets[n] = 0; earlier_tickets[n] = 0;
#endif
	term[n] = 1; ADD(n, voted); last[n] = FIRST; DROP(n, has_x)
}

#if DEPOSITS
inline deposit(n, holder) {
#ifdef NO_ERASE
	end_process(n);
#else
	reboot(n);
#endif
#ifdef TWO_HOLDERS
	holders[n] = ALL & ~BIT(n);
#else
	holders[n] = BIT(holder);
#endif
	ADD(n, deposited);
	image_term[n] = term[n]; image_last[n] = last[n]; COPY(n, image_voted, voted); COPY(n, image_has_x, has_x);
	image_present[n] = present_tickets[n]; image_earlier[n] = earlier_tickets[n]
}

inline restore_image(n) {
#if VOUCHES
	ADD(n, forgot);
#endif
	term[n] = image_term[n]; last[n] = image_last[n]; COPY(n, voted, image_voted); COPY(n, has_x, image_has_x);
	present_tickets[n] = image_present[n]; earlier_tickets[n] = image_earlier[n]
}

/* The first later process that a holder hears is the only one that can have the marker. */
inline claim(n, holder) {
	returning[n] = returning[n] | holders[n] & BIT(holder); DROP(holder, holders[n])
}
#endif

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
	:: d_step { reboots < REBOOTS && IN(i, MAY_FORGET) -> reboot(i); first_disk(i) }
#if DEPOSITS
	:: d_step { reboots < REBOOTS && IN(i, MAY_FORGET) && IN(i, deposited) -> reboot(i); restore_image(i) }
	:: d_step { SILENT(i) && IN(i, returned) && CONFIRMED(i) -> set_fence(i, TRUSTED, 0, 0, 0, 0) }
	:: d_step { IN(i, leads) && term[i] == 1 && !x_appended ->
		x_appended = 1; ADD(i, has_x); last[i]++; backing[i] = BIT(i); x_backing = BIT(i) }
#endif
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
#if DEPOSITS
		present_tickets[j] = present_tickets[i]; earlier_tickets[j] = earlier_tickets[i];
#endif
		ADD(j, backing[i]); x_backing = x_backing | (term[i] == 1 && x_appended) << j;
		x_committed = x_committed || MAJORITY(x_backing);
		assert(!(x_committed && x_dropped)) }
	/* j answers the roll call of i */
	:: d_step { WAYS & 1 && SILENT(i) && !IN(j, heard[i]) ->
#if DEPOSITS && !defined(NO_CLAIM)
		claim(i, j);
#endif
		ADD(j, heard[i]); vote_above[i] = MAX(vote_above[i], term[j]); best[i] = MAX(best[i], last[j]);
		if :: (heard[i] | BIT(i)) == ALL -> end_round(i) :: else fi }
#if VOUCHES
	/* the roll call of i goes on without j */
	:: d_step { SILENT(i) && !IN(j, heard[i]) && VOUCHED(i) && MAY_EXCUSE(j, i) ->
		ADD(j, heard[i]);
		if :: (heard[i] | BIT(i)) == ALL -> end_round(i) :: else fi }
#endif
	/* leader i appends the ticket of j */
	:: d_step { WAYS & 2 && IN(i, leads) && SILENT(j) && !IN(j, tickets[i]) ->
#if DEPOSITS
		present_tickets[i] = present_tickets[i] | deposited & BIT(j);
#endif
		ADD(j, tickets[i]); last[i]++; backing[i] = BIT(i) }
	/* leader i readmits j */
	:: d_step { IN(j, tickets[i]) && SILENT(j) && TICKETS_COMMITTED(i) -> set_fence(j, PERMITTED, term[i], term[i], last[i], last[i]) }
#if DEPOSITS
	/* i shuts down, and leaves its marker with j. If that message is lost, the shutdown is like any other reboot. */
	:: d_step { reboots < REBOOTS && IN(i, MAY_DEPOSIT) && IN(j, MAY_HOLD) && !IN(i, deposited) && fence[i] == TRUSTED -> deposit(i, j) }
	/* j returns the marker of i */
	:: d_step { SILENT(i) && !IN(i, returned) && IN(j, holders[i] | returning[i]) && MATCHES(i) -> claim(i, j); ADD(i, returned) }
	/* j confirms that no earlier process of i has been readmitted since the deposit */
	:: d_step { SILENT(i) && IN(i, returned) && MAY_CONFIRM(j) && !KNOWS_OF_A_RETURN(j, i) -> ADD(j, confirmed[i]) }
#endif
	od
}

init {
	byte i, j;
	atomic {
		leads = 1; backing[0] = 1;
#if !DEPOSITS
		has_x = 1; x_backing = 1; last[0] = FIRST + 1;
#endif
		for (i : 0 .. N - 1) {
			run alone(i);
			for (j : 0 .. N - 1) { if :: i != j -> run pair(i, j) :: else fi }
		}
	}
}
