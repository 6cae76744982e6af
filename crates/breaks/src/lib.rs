//! Deliberate bugs, which show that the simulator's checkers can fail (mutation testing by hand).
//!
//! Each is a named switch at the place that it spoils: `if !broken!(NoSeal) { ... }`. Unless this
//! crate is built with the feature `compiled`, that is the constant `false` and the bug is not in
//! the binary. No manifest asks for the feature, so Cargo's unification of features cannot bring
//! it in, and the `roost` command refuses to compile with it.
//!
//! To add one, name it below, put its switch in the code, and run `scripts/breaks NAME`.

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
    /// A claim that borrows commits and gives its database a life writes a record without that.
    ABorrowerLeavesOutItsKey,
    /// A parent that has nothing to checkpoint lends its layers without a swap.
    AForkHasNoPin,
    /// A fork returns its loan while its history still names those layers.
    ALoanEndsBeforeItsHistory,
    /// A fork returns its loan while a fork of its own has a pin on those layers.
    ALoanEndsWhileItIsLentOn,
    /// A pin is dropped while the swap that creates its fork can still land.
    APinGoesBeforeItsForkIsDecided,
    /// A parent deletes the layers that it has lent, once it has no use for them itself.
    APinKeepsNothing,
    /// A database that is upgraded to format 4 is taken never to have had plain data.
    APlainPastIsForgotten,
    /// A deletion or an import leaves the key of the earlier commits in the record.
    AReplacementKeepsTheKey,
    /// A database of format 4 logs its commits as format 3 does.
    CommitsAreNotEncrypted,
    /// A database of format 4 writes its layers as format 3 does.
    LayersAreNotEncrypted,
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
}
