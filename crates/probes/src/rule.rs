named! {
    /// A rule of the design. Dropping any one plants a bug that the simulator must catch.
    Rule {
        /// A write is saved only when every parity holds it.
        AckAll = "ack-all",
        /// An answer never shows a write that is not yet saved.
        ReadWaits = "read-waits",
        /// A read without a lease is confirmed by every parity.
        ReadConfirmed = "read-confirmed",
        /// A new owner writes only when the former owner's lease has run out.
        OutwaitLease = "outwait-lease",
        /// A new owner reads only when the former owner can no longer look back past the cut.
        OutwaitLookBack = "outwait-look-back",
        /// A parity refuses a lane's former owner.
        Fence = "fence",
        /// A new owner brings all parities to one position.
        Cut = "cut",
        /// A new owner serves only once every parity has confirmed the cut.
        CutConfirmed = "cut-confirmed",
        /// A scratch follows a lane's deltas until that lane answers.
        ScratchFollows = "scratch-follows",
        /// A scratch stops following a lane that has answered.
        ScratchStops = "scratch-stops",
        /// A lane shows its pages only to a parity that gets all its deltas.
        AnswerInStream = "answer-in-stream",
        /// Residuals are combined only within one epoch.
        OneEpoch = "one-epoch",
        /// A new parity is whole only once the stable mark has passed its last fold.
        WholeWhenStable = "whole-when-stable",
        /// A link delivers each frame once, however often it reconnects.
        DeliverOnce = "deliver-once",
        /// A page that fails its checksum is never used.
        CheckPages = "check-pages",
        /// A node checks every data page regularly, whether or not anything touches it.
        CheckEveryPage = "check-every-page",
        /// An owner that retracts writes forgets which bytes they left free.
        ForgetChart = "forget-chart",

        /// An unfinished parity starts over when a data lane changes owner.
        RestartParity = "restart-parity",
        /// A lane is replaced only if k whole lanes remain on living nodes.
        EvictAtMostM = "evict-at-most-m",
        /// A data lane changes owner only once the leases of its stripe's last halt have run out.
        OutwaitHalt = "outwait-halt",
        /// A lease rests on a read of the store that began after it was asked for.
        LeaseAfterRead = "lease-after-read",
        /// A controller acts on a stored map only once it has heard that no node is ahead of it.
        HearMajority = "hear-majority",
    }
}
