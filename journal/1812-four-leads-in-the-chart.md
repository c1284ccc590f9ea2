# 1812 Four leads in the chart

Subject: operating. Kind: bug. State: current.

The chart's alerts never saw a process that was down, and a rolling switch to TLS would have stalled with keys out.

**Found by** a tester of the operator's commands (a model), by reading the chart.

|lead|what was done|
|---|---|
|The `PodMonitor`s set no `job` label, which two alerts select by.|They set it.|
|Controllers were spread over machines, and not over zones.|They are spread over zones. One controller stays the default, since several need an etcd. The guide says what that costs.|
|`helm upgrade` with a new `tlsSecret` restarts one server, which the others then cannot talk to.|The chart refuses that change while servers run.|
|Pods that return after the count was lowered are still drained.|That is the drain's meaning. The guide now says how to cancel it.|

**Tests.** `the_chart_names_the_jobs_that_the_alerts_look_for` reads the template's text. The labels and the spread were also seen in the output of `helm template`. The refusal needs a running Kubernetes, and has not been tried.
