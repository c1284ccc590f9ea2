named! {
    /// A path that ordinary traffic seldom takes. The simulator must reach every one.
    Rare {
        // The stripe.
        CutUndidDeltas = "cut-undid-deltas",
        FormerOwnerRefused = "former-owner-refused",
        FormerParityIgnored = "former-parity-ignored",
        TakeoverRestarted = "takeover-restarted",
        AskedDuringTakeover = "asked-during-takeover",
        AnswerOutlivedScratch = "answer-outlived-scratch",
        RolledBack = "rolled-back",
        DecodeRestarted = "decode-restarted",
        DecodeRetried = "decode-retried",
        SeveralLanesSolved = "several-lanes-solved",
        DecodedPageUnsound = "decoded-page-unsound",
        DataPageDamaged = "data-page-damaged",
        ParityPageCorrected = "parity-page-corrected",
        FoldedAhead = "folded-ahead",
        JoinedWithUnsavedWrites = "joined-with-unsaved-writes",
        HandedOver = "handed-over",
        HandoverMissed = "handover-missed",
        WritesRetracted = "writes-retracted",
        RoomRefused = "room-refused",
        RoomReleased = "room-released",

        // The node.
        FrameRepeated = "frame-repeated",
        AnotherNodeAnswered = "another-node-answered",
        LetterAheadOfMap = "letter-ahead-of-map",
        DroppedAndRejoined = "dropped-and-rejoined",
        NodeWoke = "node-woke",
        ReadConfirmed = "read-confirmed",
        ReadUnconfirmed = "read-unconfirmed",
        WriteUncertain = "write-uncertain",
        RequestOverdue = "request-overdue",

        // The controller.
        SwapLost = "swap-lost",
    }
}
