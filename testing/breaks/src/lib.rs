//! Deliberate bugs, which show that the simulator's checkers can fail (mutation testing by hand).
//!
//! Each is a named switch at the place that it spoils: `if !broken!(NoSeal) { ... }`. Unless this
//! crate is built with the feature `compiled`, that is the constant `false` and the bug is not in
//! the binary. No manifest asks for the feature, so Cargo's unification of features cannot bring
//! it in, and the `roost` command refuses to compile with it.
//!
//! To add one, name it below, put its switch in the code, give it an entry in `catchers.toml`, and
//! run `scripts/breaks NAME`.

use std::cell::Cell;

/// Whether this build has the breaks in it.
pub const COMPILED: bool = cfg!(feature = "compiled");

/// Whether the named [`Break`] is switched on.
#[macro_export]
macro_rules! broken {
    ($name:ident) => {
        ($crate::COMPILED && $crate::Break::$name.is_on())
    };
}

thread_local! {
    static SWITCHED_ON: Cell<Option<Break>> = const { Cell::new(None) };
}

impl Break {
    /// For this thread alone, which is where the whole of a simulated run takes place.
    pub fn switch_on(self) {
        SWITCHED_ON.set(Some(self));
    }

    pub fn is_on(self) -> bool {
        SWITCHED_ON.get() == Some(self)
    }

    /// As on the command line: `no-seal`.
    pub fn name(self) -> String {
        let mut name = String::new();
        for letter in format!("{self:?}").chars() {
            if letter.is_uppercase() && !name.is_empty() {
                name.push('-');
            }
            name.push(letter.to_ascii_lowercase());
        }
        name
    }
}

macro_rules! breaks {
    ($($(#[$doc:meta])+ $name:ident,)+) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Break {
            $($(#[$doc])+ $name,)+
        }

        impl Break {
            pub const ALL: &[Self] = &[$(Self::$name),+];
        }
    };
}

breaks! {
    /// A fence is checked only before its request runs.
    AFenceIsNotCheckedAtTheCommit,
    /// A request that takes a lease reads while the last holder can still commit.
    AGrantReadsWithoutTheTurn,
    /// A checkpoint stores a lease that is out of time as held.
    ALapseIsNotStored,
    /// A reader is told that a lease has lapsed, and no commit says so.
    ALapseIsToldUnlogged,
    /// A renewal for longer than the stored `ttl` commits nothing.
    ALongerRenewalIsNotStored,
    /// A new owner takes a lease that is held for one that has lapsed.
    ANewOwnerForgetsRenewals,
    /// A renewal that commits nothing is answered like a read of its mode.
    ARenewalNeedsNoWitness,
    /// A late copy of a renewal makes a lease that was released held again.
    ARenewalUndoesARelease,
    /// An import or a restore leaves the database's leases as they are.
    AReplacementKeepsTheFences,
    /// A replay folds no entries into the record.
    AReplayDropsEntries,
    /// A lease's deadline from a sleep is believed after a later owner may have renewed it.
    ASleepsDeadlineOutlastsAWake,
    /// Settling a key that has no record commits nothing.
    ASettlementBindsNoKey,
    /// A fence holds only for the step of a transaction that bears it.
    ATransactionForgetsItsFence,
    /// A timer that has been handed out is due again at once.
    AHandoutIsNotHeld,
    /// A timer's earlier fence holds after it has been handed out again.
    AHandoutKeepsTheLastFence,
    /// A lease that has lapsed is never handed to a worker.
    ALapseNeverComesDue,
    /// The timers of an import, a fork or a restore wait for its next commit.
    AReplacementBringsNoTimers,
    /// A timer's fence holds after the row has been set anew with the same values.
    ARewriteLeavesATimersFence,
    /// A timer is handed out with another of its database, up to five seconds before its time.
    ATimerComesEarly,
    /// A timer that a trigger sets goes unnoticed.
    ATriggersTimerIsUnseen,
    /// A transaction whose bare `BEGIN IMMEDIATE` waited for no witness never waits for one.
    AStepForgetsItsWitness,
    /// A read waits for no commit, whatever pages it has read.
    AReadOverlooksItsPages,
    /// The `ROLLBACK` of a provisional transaction is answered like a quick read.
    AProvisionalEndNeedsNoWitness,
    /// It does not wait for the commits that the transaction saw.
    AProvisionalEndPassesNoGate,
    /// It succeeds although the transaction has been lost.
    ALostProvisionalTransactionRollsBack,
    /// The `COMMIT` of a transaction that had the write lock and wrote nothing leaves no record.
    ALockHoldersCommitLeavesNoRecord,
    /// A parent that has nothing to checkpoint lends its layers without a swap.
    AForkHasNoPin,
    /// A peek looks at a slot that the log may not use yet, and that a seal need not take.
    APeekLooksPastTheWindow,
    /// A peek witnesses a read whatever version it finds.
    AnyAnswerToAPeekWillDo,
    /// A read is witnessed by a peek that was already on its way.
    AReadSharesAnEarlierPeek,
    /// A term's first record vouches for a cell that has no placeholder.
    ALastCellHasNoPlaceholder,
    /// A young log goes on into cells that its record still lists as unwritten.
    ALogUsesCellsThatNoRecordVouchesFor,
    /// A fork returns its loan while its history still names those layers.
    ALoanEndsBeforeItsHistory,
    /// A fork returns its loan while a fork of its own has a pin on those layers.
    ALoanEndsWhileItIsLentOn,
    /// A pin is dropped while the swap that creates its fork can still land.
    APinGoesBeforeItsForkIsDecided,
    /// A parent deletes the layers that it has lent, once it has no use for them itself.
    APinKeepsNothing,
    /// A deletion or an import leaves the key of the earlier commits in the record.
    AReplacementKeepsTheKey,
    /// A 409 or a 503 is taken to mean that another writer has won.
    AConflictIsALoss,
    /// The watermark goes on past a roll whose packs are slow to land.
    ALateRollIsPassed,
    /// A term's record drops the packs that a merge absorbs as soon as the merge begins.
    AMergeCountsAtOnce,
    /// A drain leaves out the commits of a pack that its record does not name yet.
    ADrainForgetsAPack,
    /// A sealer takes whatever it read from a cell before the seal began for the content of its slot.
    AnEarlyReadIsFinal,
    /// A sealer that has drafted the last pack leaves out the commits that it has found since.
    ADraftIsTheWholeTail,
    /// A read is answered from a record that names a sealed owner, with no claim.
    AGlanceTrustsASeal,
    /// A read passes over a commit whose sender has been told to look.
    ALookPassesOverItsCommit,
    /// A large commit's pointer enters the log before its overflow objects have landed.
    APointerGoesFirst,
    /// A request that is refused for good leaves no idempotency record.
    ARefusalBindsNoKey,
    /// A batch that fails before its first write leaves no idempotency record.
    ASkippedWriteBindsNoKey,
    /// The owner takes a seal for a segment of an earlier round.
    ASealGivesWay,
    /// A peer says that it would do better without having tried the bucket.
    ASecondOpinionTriesNothing,
    /// A node keeps its databases although a peer would do better.
    ASickNodeHoldsOn,
    /// A split that leaves no majority is never settled.
    OnlyAMajorityCarriesOn,
    /// A sweeper reports the packs that another has deleted as damage.
    ASweptPackIsDamage,
    /// A reply does not wait for its commit to be durable.
    AcknowledgeBeforeThePut,
    /// An export or a fork leaves out what is only in the log.
    AnExportSkipsTheCheckpoint,
    /// A node that gives up its term asks for the seal, and goes on answering until it hears of that.
    AnUnwellNodeKeepsItsGateOpen,
    /// Any 404 means that there is no such key, whoever sent it.
    AnyNotFoundIsAbsence,
    /// Any 200 is the store's, whatever its body.
    AnySuccessIsBelieved,
    /// A successor inherits from a term that is only being sealed.
    ClaimBeforeTheSealEnds,
    /// Merged layers are deleted without waiting for the record's swap.
    DeleteBeforeTheSwap,
    /// A request whose attempt ended in doubt may be called not executed.
    DoubtIsForgotten,
    /// A record counts as durable before the earlier ones of its database.
    DurableOutOfOrder,
    /// A pack leaves out the newest record, and the watermark passes it all the same.
    WatermarkPassesUnpackedRecords,
    /// A checkpoint leaves out the idempotency records.
    KeysDroppedAtACheckpoint,
    /// A deletion takes the idempotency records with it.
    KeysDroppedAtADeletion,
    /// A successor replays commits without their idempotency records.
    KeysDroppedAtAFailover,
    /// A checkpoint may hold commits that are not durable yet.
    NoGateOnCheckpoints,
    /// A read may show commits that are not durable yet.
    NoGateOnReads,
    /// A deletion or an import follows commits that are not durable yet.
    NoGateOnReplacements,
    /// Reads are answered on a read lease of any age.
    NoReadLease,
    /// The sealer reads the log and takes no slot.
    NoSeal,
    /// A seal is finished without waiting for the owner's last read lease to run out.
    NoWaitForReadLeases,
    /// A read passes over a commit that is durable, and may have been acknowledged or shown.
    ReadsPassOverDurableCommits,
    /// A database whose release is slow to be answered is served on.
    ResumeAfterASlowRelease,
    /// The ring's cells are used again as soon as a pack is begun.
    ReuseBeforeTheWatermarkIsPublished,
    /// Waking a released database keeps its epoch.
    ReusedEpoch,
    /// The seal stops one slot short of the window's end.
    ShortSeal,
    /// A sealer waits for only a quarter of the read lease that the newest segment states.
    ShortWait,
    /// A log drops an epoch's commits before the catalogue has that epoch.
    ALogDropsWhatIsNotVouchedFor,
    /// A deletion, an import or a fork does not wait for the catalogue to have its epoch.
    AReplacementOutrunsItsEntry,
    /// A sweep makes no entries in the catalogue for the commits that it drops.
    ASweepVouchesForNothing,
    /// A record is called missing or older, although it was read before the entry that says so.
    AnEntryIsHeldAgainstAnEarlierRead,
    /// A spill of the catalogue deletes the runs that were written after the head which it replaces.
    ASpillDeletesLaterRuns,
    /// A spill of the catalogue drops the entries that came while it wrote its run.
    ASpillDropsLaterEntries,
    /// A strict read takes any fresh read lease.
    StrictReadsTrustTheClock,
    /// The sweep drops a dead term's packs without moving their commits into records.
    SweepForgetsCommits,
    /// A connection goes on to another stream after a pragma, or a change of schema that failed.
    TaintIsIgnored,
    /// Pages are not checked against their layer's index.
    TheDiskIsTrusted,
    /// The cache waits for its disk without a time limit.
    TheDiskIsWaitedFor,
    /// An import takes whatever its disk gives back.
    TheSpoolIsTrusted,
    /// A busy log's segment may state a read lease that runs out before that of an earlier one.
    TheLeaseIsNotStretched,
    /// The sweep does not look for a dead term's orphan layers, and the scrubber does not make up for it.
    GcIntentsAreNotSearched,
    /// A layer is written before the term has published a GC intent for its database.
    AGcIntentIsNotPublished,
    /// A span expires when its first state is older than the retention, and not its last.
    ASpanExpiresByItsStart,
    /// Expiry deletes the layers that the next span's base has too.
    ExpiryDeletesWhatTheNextBaseShares,
    /// Expiry deletes a span's objects before the swap that drops the span.
    ExpiryDeletesBeforeTheSwap,
    /// A visitor deletes a span's objects although its swap has lost.
    AVisitorDeletesAfterALostSwap,
    /// History expires by the node's own wall clock.
    ExpiryTrustsTheWallClock,
    /// A commit is stamped with the node's own wall clock.
    StampsTrustTheWallClock,
    /// A segment counts as landed, whatever date its reply bears.
    TheDateOfAReplyIsIgnored,
    /// A sealer looks for no silence in the dates of a log.
    ASealerDoubtsNoTime,
    /// A time names a state although the store's clock and the node's name different ones.
    ADisputedTimeIsAnswered,
    /// History expires by stamps that are doubted.
    ExpiryIgnoresDoubts,
    /// A reader that misses an object of an expired span reports damage.
    ExpiryIsTakenForDamage,
    /// A layer that is merged away is deleted, although the open span's base has it.
    AMergeDeletesABase,
    /// A search for orphans reads no closed span.
    ASearchOverlooksClosedSpans,
    /// The commits that a successor replays do not join the history.
    AReplayKeepsNoHistory,
    /// An earlier state is given with all the commits of its span.
    AReplayOvershoots,
    /// An import or a restore keeps none of the states before it.
    AReplacementDropsTheHistory,
    /// A copy of an earlier state takes a page from a layer that it shares, although a newer layer hid it.
    ASharedLayerShowsThrough,
    /// A deletion leaves the objects that only the history named.
    ADeletionLeavesTheHistory,
    /// A fork leaves no note for backups.
    AForkLeavesNoNote,
    /// A fork does not wait for its note.
    AForkOutrunsItsNote,
    /// A backup does not look at the forks of a name that has been replaced.
    ABackupFollowsNoFork,
    /// A backup writes a layer under the number of the generation before, which a rival may be pruning.
    ABackupWritesUnderAnEarlierNumber,
    /// A backup prunes all that its latest manifest does not name.
    ABackupPrunesByItsLatestManifest,
    /// A backup prunes the objects that were written for later generations than the oldest.
    ABackupPrunesLaterObjects,
    /// A backup prunes although it could not read a database.
    AnIncompleteBackupPrunes,
    /// Every fleet that is restored from one backup gets the same incarnation.
    AnIncarnationIsNotDrawn,
    /// A name that a restored fleet's backup lacks begins at the first `txid`.
    ANewNameSkipsNothing,
    /// An owner swaps a record although its published will still lists that.
    ASwapOutrunsItsWithdrawal,
    /// A record that a will lists is claimed before the heirs are named.
    AClaimAwaitsNoHeirs,
    /// Claims and sweeps take a record that has an heir for its dead owner's.
    AWillIsNotFollowed,
    /// An heir serves from a copy of a record that it has swapped since.
    ABequestIsTakenTwice,
    /// A backup or an export from the bucket leaves out an heir's log.
    AnInspectorOverlooksHeirs,
    /// A term whose record has been put back gets new heirs.
    HeirsAreNamedTwice,
    /// A record is not held against the logs of its database's earlier homes.
    NoEarlierHomeIsAsked,
    /// A backup or an export from the bucket holds no record against the logs.
    ACommandAsksNoLog,
    /// A database's new home stops asking the old one, although that one's entry has not landed.
    AnOverdueEntryRemindsNoHome,
    /// A rival that is not in the roster counts as one whose log has nothing.
    AnUnknownRivalIsNotAsked,
    /// A record is not held against the feed while its part of the catalogue is damaged, nor when that is made anew.
    TheFeedStandsInForNoPart,
    /// A failover that is short of reads does not hold records against the catalogue.
    ARushLooksNothingUp,
    /// No note is left for a sleeper's history.
    ASleeperIsNotVisited,
    /// A span takes commits that are later than its archive allows.
    ASpanOutlastsItsArchive,
    /// A checkpoint uses an archived history, and leaves out the commits since.
    AStaleArchiveIsUsed,
    /// An archive is collected whatever its age.
    AnArchiveExpiresAtOnce,
    /// An archive is deleted, and the cutoff is not raised.
    AnArchiveGoesWithoutItsCutoff,
    /// A log drops a database's last commit once it is checkpointed, although the index lacks it.
    ALogDropsWhatIsNotIndexed,
    /// A sweep tells the index nothing.
    ASweepIndexesNothing,
    /// A replacement leaves no note in the log.
    AReplacementLeavesNoNote,
    /// A writer whose batch has lost its number to another's takes it for entered.
    ALostBatchCountsAsEntered,
    /// A page of the feed that is full moves the cursor past the rest of its batches.
    AFullPageEndsItsWindow,
}
