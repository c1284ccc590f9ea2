/* The system maps a program 64 KiB at a time. So code that a node seldom runs is set aside in
   stretches of its own, rather than left to lie between the functions that it does run.
   The first pattern to match wins: a crate's object files, or a word in a function's name. */
SECTIONS {
  .text.sorted : {
    /* Every command reads the whole command line. */
    *.clap*(.text*) *(.text.*clap_builder*)

    /* The controller and the operator's commands. */
    *.tokio*(.text*) *.h2-*(.text*) *.hyper*(.text*) *.http*(.text*) *.tower*(.text*)
    *.tonic*(.text*) *.etcd_client-*(.text*)
    *(.text.*tokio* .text.*h2..* .text.*2h2* .text.*hyper* .text.*tower* .text.*tonic* .text.*prost*)
    *(.text.*etcd* .text.*10controller* .text.*controller..* .text.*4plan* .text.*8operator*)
    *(.text.*futures* .text.*stripewell2up* .text.*status..* .text.*6status*)

    /* The benchmark and torture. */
    *.stripewell_bench-*(.text*) *.stripewell_torture-*(.text*) *.redis-*(.text*) *.url-*(.text*)
    *.idna*(.text*) *.icu*(.text*) *.crossbeam*(.text*) *.indicatif-*(.text*) *.console-*(.text*)

    /* What only some nodes use: metrics, a file of settings, JSON, scripts, TLS. */
    *.prometheus*(.text*) *(.text.*prometheus* .text.*7metrics* .text.*stripewell4http*)
    *.toml*(.text*) *(.text.*toml*)
    *.serde_json-*(.text*) *(.text.*serde_json*)
    *.stripewell_lua-*(.text*) *(.text.*stripewell_lua* .text.*3lua* .text.*lua..*)
    *.rustls*(.text*) *.webpki-*(.text*) *(.text.*rustls*)

    /* A panic's backtrace. */
    *.gimli-*(.text*) *.addr2line-*(.text*) *.rustc_demangle-*(.text*) *.miniz*(.text*)
    *(.text.*gimli* .text.*addr2line* .text.*backtrace*)
  }
} INSERT AFTER .text;
