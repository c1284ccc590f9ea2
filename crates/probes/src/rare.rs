named! {
    /// A path that ordinary traffic seldom takes. The simulator must reach every one.
    Rare {
        // The stripe.
        CutUndidDeltas = "cut-undid-deltas",

        // The node.
        FrameRepeated = "frame-repeated",

        // The controller.
        SwapLost = "swap-lost",
    }
}
