//! What stock libraries do that a server must allow for. A library is known by the name that it gives in `CLIENT SETINFO`.

/// One thing that some libraries do. A new habit is one variant, and one row of [`Habit::is_of`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Habit {
    /// It replaces a closed connection in silence, so its transaction can come without its `WATCH`.
    LosesWatches,
    /// Its `Watch` reports success, for a callback that never ran, if its last try is redirected (journal/841).
    HidesLastRedirect,
    /// It always waits for the reply to its `WATCH`, and follows no `ASK` on that connection even after `EXEC`.
    WaitsForWatch,
    /// It follows a redirection only if a queued command gets that, as in Redis it nearly always does. After a
    /// redirection of `EXEC` alone, it sends a bare `EXEC`.
    FollowsNoRedirectOfExec,
    /// Its pipelines hand `ASK` to the application, which can only send the request again without `ASKING`. It resets
    /// its connection when it times out.
    RepeatsWithoutAsking,
    /// It follows `ASK` even when it seems not to. redis-py first sends its whole pipeline. go-redis answers on other
    /// connections, where identical requests hide each other's answers. Both would send applied writes again if a close
    /// cut their pipeline.
    AlwaysAnswersAsk,
    /// It follows `MOVED` for any one request of a pipeline.
    RedirectsEachOfPipeline,
    /// It asks for the map after an `ASK`.
    RefreshesMapAfterAsk,
    /// In a round of `SCAN`, `KEYS` or flushes, it asks for the map only after `CLUSTERDOWN`.
    KeepsMapAfterError,
    /// It fails its commands in flight to any node that `CLUSTER SLOTS` leaves out.
    DropsUnlistedNodes,
    /// Its scan of the cluster keeps track of slots. It scans a node again if `cluster_my_epoch` has changed meanwhile, or
    /// after `CLUSTERDOWN`. Any other error ends the scan.
    ScansByEpoch,
}

impl Habit {
    /// Whether the library of this name has the habit. Names go on with a version, or with a wrapper's name.
    pub fn is_of(self, library: &str) -> bool {
        let prefixes: &[&str] = match self {
            Self::LosesWatches => &["ioredis", "iovalkey", "Lettuce"],
            Self::HidesLastRedirect | Self::WaitsForWatch => &["go-redis"],
            // valkey-go gives this name, with which those of other libraries begin.
            Self::FollowsNoRedirectOfExec => return ["valkey", "rueidis"].contains(&library),
            Self::RepeatsWithoutAsking => &["jedis"],
            Self::AlwaysAnswersAsk => &["redis-py", "valkey-py", "go-redis"],
            Self::RedirectsEachOfPipeline => {
                &["go-redis", "redis-py", "valkey", "rueidis", "Lettuce"]
            }
            Self::RefreshesMapAfterAsk => &["go-redis", "Lettuce"],
            Self::KeepsMapAfterError => &["redis-py", "valkey-py"],
            Self::DropsUnlistedNodes => &["node-redis"],
            Self::ScansByEpoch => &["Glide"],
        };
        prefixes.iter().any(|prefix| library.starts_with(prefix))
    }
}

/// Each of these has one pipeline at a time on a connection. After a timeout it closes that, and sends the pipeline
/// on another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResendingLibrary {
    /// It also sends a pipeline again after some errors in its first reply.
    GoRedis,
    /// It ends every connection with a reset.
    Jedis,
    /// Or valkey-py. It first waits for all other nodes, and then sends the requests one at a time.
    RedisPy,
}

impl ResendingLibrary {
    /// go-redis sends a whole pipeline again if its first reply starts with one of these.
    pub const GO_REDIS_ERRORS: [&[u8]; 4] =
        [b"-TRYAGAIN ", b"-CLUSTERDOWN ", b"-NOREPLICAS ", b"-LOADING "];

    /// The library that gives this name in `CLIENT SETINFO`.
    pub fn named(library: &str) -> Option<Self> {
        let known = [
            ("go-redis", Self::GoRedis),
            ("jedis", Self::Jedis),
            ("redis-py", Self::RedisPy),
            ("valkey-py", Self::RedisPy),
        ];
        known.into_iter().find(|(name, _)| library.starts_with(name)).map(|(_, it)| it)
    }
}
