# 1021 RSA signatures

Subject: overload. State: current.

AWS-LC makes the RSA signature of a handshake, and ring does everything else.

[870](870-reconnect-storms.md) left one goal missed: 5,000 clients took over 5 s to return to a node with one core and an RSA certificate. It turned down a second library of cryptography for that.
But RSA is what most companies' authorities issue, and nothing else shortens a storm in which the signature is over half of the work.

|seconds until 5,000 are back, on one core of a shared machine with AVX-512 IFMA|ring|AWS-LC|
|---|---|---|
|with three cores for the clients|5.0, 4.6|2.9, 3.1|
|with seven|3.9, 3.9|2.2, 3.1, 2.9|

The builds ran alternately. The program grows by 3.5 MB, which a node with another kind of key never touches, and a clean build by about 90 CPU seconds.

**A processor without IFMA gains nothing.** On one core of a quiet Zen 3, the clients were back after 5.3, 5.7 and 5.8 s, so the goal of 3 s is still missed there.

|option|verdict|
|---|---|
|rustls's own feature for AWS-LC|It takes three lines, and the first row used it. But with two providers compiled in, any library that asks rustls for its default one panics.|
|Replace ring everywhere|Not tried. A session's keys would move to the heap, and [872](872-what-a-connection-keeps.md) keeps them in the connection.|
|A key of our own, for the one scheme that TLS 1.3 demands|Taken. Other schemes still go to ring.|
