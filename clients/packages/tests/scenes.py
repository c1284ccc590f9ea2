"""The rules that every package keeps, each as a scene. docs/tickets.md lists them.

A scene waits for events, and judges only what was stored and what the application was told. It asserts no time. One
that sleeps makes its server slow, and holds just as well if the sleep is longer. The longest scenes come first.
"""

import select
import threading
import time
from concurrent.futures import Future
from typing import Any

from scripted import (
    FAR,
    LIMIT,
    Broken,
    Error,
    Fate,
    Request,
    Servers,
    fall_silent,
    lose_reply,
    lose_request,
    move_to,
    refuse,
)
from table import Table, scene

TRY_AGAIN = refuse("TRYAGAIN nothing was changed")
# These make any package give a call up at once, while its first try may yet arrive.
GIVE_UP = (lose_request, refuse("NOPERM this user has no permissions"))


def expect(seen: object, expected: object) -> None:
    assert seen == expected, f"{seen!r:.500} is not {expected!r:.500}"


def expect_uncertain(replies: list[str]) -> None:
    assert replies[0].startswith("!UNCERTAIN"), replies


def until(event: threading.Event, fate: Fate) -> Fate:
    """Meets every try of a command, until the event."""

    def again(servers: Servers, request: Request) -> Any:
        if event.is_set():
            return servers.run(request)
        servers.plan(f"{request.name} {request.words[1]}", again)
        return fate(servers, request)

    return again


# Every try has a deadline, and a call outlasts the failure of any node.


@scene(at="nodes")
def a_pop_with_no_timeout_outlasts_a_silent_node_and_two_moves(table: Table) -> None:
    """The silence lasts longer than a package's patience."""
    table.servers.keys["jobs"] = ["job"]
    table.servers.plan("BLPOP", TRY_AGAIN, fall_silent, TRY_AGAIN, move_to(1))
    expect(table.send("BLPOP jobs 0"), ["*"])
    expect(table.servers.keys["jobs"], [])


@scene(at="gateway", only=["ioredis", "lettuce"])
def a_write_behind_a_pop_waits_as_long_as_the_pop(table: Table) -> None:
    """The pop is sent again after a wait that is longer than a package's patience. The last pop is held meanwhile."""
    table.warm_up()
    table.servers.keys["jobs"] = ["job"]
    table.servers.plan("BLPOP jobs", lose_request, lambda servers, request: threading.Event().wait())
    table.servers.plan("INCR", lambda servers, request: len(servers.keys["jobs"]))
    expect(table.send("BLPOP jobs 0; INCR {ada}taken; BLPOP {ada}jobs 1"), ["*", "0", "*"])


def answer_if_asked(servers: Servers, request: Request) -> Any:
    """A helper fills the list of this pop, once the list of the same number has been pushed to."""
    answers = request.words[1]
    if answers.replace("answers", "questions") in servers.keys:
        servers.keys.setdefault(answers, ["yes"])
    return servers.run(request)


@scene(only=["valkey-go", "redis-py", "asyncio", "ioredis", "jedis", "lettuce"], at="gateway")
def the_calls_behind_a_pop_outlast_their_tickets(table: Table) -> None:
    """The lane forgets their first numbers while the pop waits. No pop of a go-redis pipeline waits so long."""
    forgotten = 0

    def keep_waiting(servers: Servers, request: Request) -> Any:
        nonlocal forgotten
        forgotten = time.time_ns() // 1000 + 10_000_000
        threading.Event().wait()

    def refuse_if_old(fate: Fate) -> Fate:
        def refuse_or_run(servers: Servers, request: Request) -> Any:
            is_old = request.ticket[1] < forgotten
            return Error(f"UNCERTAIN forgotten {forgotten:x}") if is_old else fate(servers, request)

        return until(threading.Event(), refuse_or_run)

    table.warm_up()
    table.servers.keys["jobs"] = ["job"]
    table.servers.plan("BLPOP jobs", keep_waiting)
    table.servers.plan("RPUSH questions", refuse_if_old(Servers.run))
    table.servers.plan("BLPOP answers", refuse_if_old(answer_if_asked))
    expect(table.send("BLPOP jobs 0; RPUSH questions why; BLPOP answers 1"), ["*", "1", "*"])
    expect(table.servers.keys, {"jobs": [], "questions": ["why"], "answers": []})


def answer_after_a_try_would_end(servers: Servers, request: Request) -> Any:
    time.sleep(35)
    return servers.run(request)


@scene(at="gateway", only=["redis-py", "asyncio", "ioredis"])
def a_pop_that_could_not_be_sent_again_keeps_waiting(table: Table) -> None:
    """After the application's own AUTH, a new connection would have another user."""
    table.warm_up()
    table.send("AUTH green secret")
    table.servers.keys["jobs"] = ["job"]
    table.servers.plan("BLPOP", answer_after_a_try_would_end)
    expect(table.send("BLPOP jobs 0"), ["*"])


@scene(at="gateway", only=["valkey-go", "redis-py", "asyncio", "ioredis", "jedis", "lettuce"])
def the_messages_around_a_long_pop_are_sent(table: Table) -> None:
    """A message has only one try, which must not end with the pop's."""
    table.warm_up()
    table.servers.keys["jobs"] = ["job"]
    table.servers.plan("BLPOP", answer_after_a_try_would_end)
    expect(table.send("PUBLISH news idle; BLPOP jobs 0; PUBLISH news busy"), ["1", "*", "1"])
    expect(table.servers.messages, ["idle", "busy"])


@scene(at="gateway")
def a_write_that_cannot_be_settled_is_numbered_once_the_pop_before_it_has_ended(table: Table) -> None:
    """With an old number, one share of a divided write could run and another be refused."""

    def take_a_second(servers: Servers, request: Request) -> Any:
        time.sleep(1)
        return servers.run(request)

    table.warm_up()
    for write, reply in [("MSET ada 1 bob 1", "OK"), ("EVAL add 0 gold", "*")]:
        table.servers.requests.clear()
        table.servers.plan("BLPOP", take_a_second)
        expect(table.send(f"BLPOP jobs 5; {write}"), ["*", reply])
        [pop, later] = (table.servers.arrived(name)[0].ticket[1] for name in ("BLPOP", write.split()[0]))
        assert later - pop > 900_000, f"{write} was numbered while the pop waited"


@scene()
def a_pop_with_a_timeout_leaves_a_silent_connection(table: Table) -> None:
    table.servers.keys["jobs"] = ["job"]
    table.servers.plan("BLPOP", fall_silent)
    expect(table.send("BLPOP jobs 1"), ["*"])


@scene(at="nodes")
def a_write_that_a_frozen_node_does_not_read_goes_to_its_heir(table: Table) -> None:
    table.warm_up()
    table.servers.frozen.add(0)
    table.servers.owner = 1
    expect(table.send(f"SET world {'x' * 6_000_000}"), ["OK"])


@scene(at="nodes", TIMEOUT_SECONDS="60")
def an_upload_may_take_longer_than_a_try_waits(table: Table) -> None:
    table.warm_up()
    table.servers.bytes_per_second = 2_000_000
    expect(table.send(f"SET world {'x' * 8_000_000}"), ["OK"])


@scene()
def a_read_may_take_longer_than_a_try_waits(table: Table) -> None:
    def take_long(servers: Servers, request: Request) -> Any:
        time.sleep(3)
        return "found"

    table.servers.plan("GET", until(threading.Event(), take_long))
    expect(table.send("GET needle"), ["found"])


@scene()
def a_cluster_that_an_import_has_closed_says_so_at_once(table: Table) -> None:
    table.warm_up()
    table.servers.plan("INCR", until(threading.Event(), refuse("LOADING an import has closed this cluster")))
    [error] = table.send("INCR gold")
    assert "an import has closed" in error, error
    # go-redis makes a few tries of its own. Half a minute has over a hundred.
    assert len(table.servers.arrived("INCR")) < 20


@scene(at="nodes")
def calls_that_give_up_early_still_learn_of_the_heir(table: Table) -> None:
    table.warm_up()
    table.servers.frozen.add(0)
    table.servers.owner = 1
    assert any(table.send("SET gold 1", milliseconds=300) == ["OK"] for _ in range(200))


@scene(at="nodes")
def the_map_comes_from_any_node_once_the_seed_is_dead(table: Table) -> None:
    table.warm_up()
    table.servers.dead.add(0)
    table.servers.owner = 1
    expect(table.send("INCR gold"), ["1"])


@scene(at="nodes")
def no_pipeline_goes_to_a_node_that_other_calls_have_seen_leave(table: Table) -> None:
    """Its message would have no second try. valkey-go closes such a node's client after 5 s."""
    table.servers.owner = 1
    table.warm_up()
    table.servers.owner = 2
    table.servers.departed.add(1)
    table.servers.dead.add(1)
    expect(table.send("INCR gold"), ["1"])
    time.sleep(7)
    expect(table.send("INCR gold; INCR gold; PUBLISH news rich"), ["2", "3", "1"])


@scene(at="nodes")
def a_call_needs_no_node_but_its_keys_owner(table: Table) -> None:
    table.warm_up()
    table.servers.dead.update({0, 2})
    replies = table.send(f"XREADGROUP GROUP shop worker STREAMS {FAR}orders >")
    assert not replies[0].startswith("!"), replies


@scene(at="gateway", only=["go-redis", "redis-py", "asyncio", "jedis"], POOL_SIZE="1")
def a_write_in_doubt_waits_for_room_in_the_pool(table: Table) -> None:
    is_pool_taken = threading.Event()

    def keep_the_connection(servers: Servers, request: Request) -> Any:
        is_pool_taken.set()
        time.sleep(1)

    table.warm_up()
    table.servers.plan("INCR", lose_reply, until(is_pool_taken, TRY_AGAIN))
    table.servers.plan("GET", keep_the_connection)
    answer = table.begin("send", "INCR gold")
    table.servers.wait_until(lambda: len(table.servers.arrived("INCR")) > 1)
    while not is_pool_taken.is_set():
        table.send("GET other")
    expect(answer(), "ok 1")


# With no fault, a program gets the library's own results, at any depth.


@scene(at="nodes")
def a_deep_pipeline_of_reads_and_writes_ends(table: Table) -> None:
    """A package whose work grows with the square of the depth would take minutes here, and in the next scene."""
    count = 15_000
    table.servers.keys = {f"key{index}": index for index in range(count)}
    replies = table.send("; ".join(f"GET key{index}; DEL key{index}" for index in range(count)))
    expect(replies, [reply for index in range(count) for reply in (str(index), "1")])


@scene(at="nodes")
def a_deep_pipeline_to_one_key_ends_in_order(table: Table) -> None:
    entries = [str(index) for index in range(60_000)]
    table.warm_up()
    table.send("; ".join(f"RPUSH log {entry}" for entry in entries))
    expect(table.servers.keys["log"], entries)


@scene()
def a_scripts_own_error_is_no_refusal(table: Table) -> None:
    """A node of 0.4.0 does not mark such an error, and later ones do."""
    for runs, (reply, shown) in enumerate(
        [
            ("SUPERSEDED by a newer save", "SUPERSEDED by a newer save"),
            ("ERR ticket ahead 1 of the queue", "ticket ahead 1 of the queue"),
            ("SCRIPTERROR SUPERSEDED this ticket is behind its client's", "SUPERSEDED this ticket is"),
        ],
        start=1,
    ):
        [error] = table.send(f"EVAL fail 1 stale {reply}")
        assert error.removeprefix("!").removeprefix("ERR ").startswith(shown), error
        expect(table.servers.keys["stale"], runs)


@scene()
def a_transaction_that_has_run_is_no_conflict(table: Table) -> None:
    """Its first reply is null, and its last is an error."""
    table.warm_up()
    table.servers.keys["{ada}level"] = "high"
    answer = table.play("transact", "EVAL add 1 {ada}gold; INCR {ada}level", "{ada}price")
    expect(answer == "conflict", "{ada}gold" not in table.servers.keys)


@scene(at="gateway")
def scripts_that_name_no_key_keep_their_place_and_spoil_no_other(table: Table) -> None:
    table.warm_up()
    table.servers.plan("EVAL one", TRY_AGAIN)
    expect(table.send("EVAL one 0 ada; EVAL other 0 bob; GET ada"), ["*", "*", "1"])


@scene(at="nodes", only=["valkey-go", "redis-py", "asyncio", "ioredis"], PIPELINE="1", SPREAD="1")
def a_pipelines_scripts_that_name_no_key_begin_at_one_node(table: Table) -> None:
    """One that began at the key's owner would pass those that are redirected."""
    scripts = [f"script{index}" for index in range(30)]
    table.send("; ".join(f"EVAL {script} 0 ada" for script in scripts))
    first_nodes = {request.words[1]: request.connection.node for request in reversed(table.servers.arrived("EVAL"))}
    expect(len(set(first_nodes.values())), 1)
    owner = table.servers.owner_of("ada")
    expect([request.words[1] for request in table.servers.arrived("EVAL") if request.connection.node == owner], scripts)


@scene(at="nodes", only=["valkey-go", "ioredis"], PIPELINE="1")
def a_command_with_no_key_goes_to_the_node_of_its_pipeline(table: Table) -> None:
    """So a SCRIPT LOAD serves the EVALSHA behind it. The other libraries load a script at every node."""
    for _ in range(20):
        table.send(f"DBSIZE; INCR {FAR}gold")
    expect({request.connection.node for request in table.servers.arrived("DBSIZE")}, {1})


@scene(only=["ioredis"])
def a_defined_script_that_its_node_has_lost_is_sent_whole_again(table: Table) -> None:
    expect(table.play("buy-and-count", "gold"), "ok  2")
    table.servers.scripts.clear()
    table.play("buy-and-count", "gold")
    table.servers.keys.clear()
    expect(table.play("buy-and-count", "gold"), "ok  2")


@scene(at="gateway", only=["redis-py", "asyncio"], LOGIN="1")
def any_number_of_clients_can_share_a_pool(table: Table) -> None:
    expect(table.play("share-pool", "gold"), "ok 1")


@scene(only=["redis-py", "asyncio"])
def a_registered_script_runs_before_a_later_command_of_its_pipeline(table: Table) -> None:
    expect(table.play("buy-and-count", "gold"), "ok None 2")


@scene(only=["ioredis"])
def a_transaction_whose_first_try_was_refused_still_has_its_script(table: Table) -> None:
    table.warm_up()
    table.servers.plan("EXEC", TRY_AGAIN)
    expect(table.play("buy-in-transaction", "gold"), "ok")
    expect(table.servers.keys, {"gold": 1})


@scene(only=["redis-py", "asyncio"])
def a_pipeline_with_an_argument_that_cannot_be_sent_sends_nothing(table: Table) -> None:
    assert table.play("send-none", "gold").startswith("error DataError")
    expect(table.servers.keys, {})


@scene(at="nodes")
def a_read_at_another_node_spoils_no_watch(table: Table) -> None:
    table.warm_up()
    assert any(table.play("transact", "SET {ada}order placed", "{ada}gold").startswith("ok") for _ in range(5))


@scene(only=["valkey-go"], at="gateway")
def a_helper_for_many_keys_sends_one_command(table: Table) -> None:
    table.servers.keys["{table}1"] = "bob"
    assert table.play("claim", "{table}1", "{table}2").startswith("error MSETNX: no key was set")
    expect(table.servers.keys, {"{table}1": "bob"})


@scene(only=["ioredis"])
def a_client_that_is_disconnected_gives_the_librarys_error(table: Table) -> None:
    table.servers.plan("BLPOP", until(threading.Event(), fall_silent))
    answer = table.begin("send", "BLPOP jobs 0")
    table.servers.wait_until(lambda: table.servers.arrived("BLPOP"))
    table.play("disconnect")
    expect(answer(), "ok !Connection is closed.")


# A write has a ticket of its own, and runs once.


def expect_one_count_or_a_refusal(table: Table) -> None:
    answer = table.play("aside", "gold")
    if answer.startswith("error this connection gives no tickets"):
        expect(table.servers.arrived("INCR"), [])
    else:
        expect((answer, table.servers.keys["gold"]), ("ok 1", 1))
        assert all(request.ticket for request in table.servers.arrived("INCR"))


@scene()
def every_way_to_a_client_gives_tickets_or_refuses_writes(table: Table) -> None:
    table.servers.plan("INCR", lose_reply)
    expect_one_count_or_a_refusal(table)


@scene(at="nodes")
def every_way_to_a_client_follows_a_move(table: Table) -> None:
    table.servers.plan("INCR", move_to(1))
    expect_one_count_or_a_refusal(table)


@scene(only=["redis-py"])
def a_process_that_is_forked_in_c_has_its_own_id(table: Table) -> None:
    table.warm_up()
    expect(table.play("fork", "gold"), "ok 2")
    expect(len({request.ticket[0] for request in table.servers.arrived("INCR")}), 2)


def expect_one_count(table: Table) -> None:
    table.servers.plan("INCR", lose_reply)
    [reply] = table.send("INCR gold")
    assert reply == "1" or reply.startswith("!UNCERTAIN"), reply
    expect(table.servers.keys["gold"], 1)


@scene(at="gateway", LOGIN="1")
def a_repeat_does_not_run_as_another_user(table: Table) -> None:
    table.warm_up()
    table.play("rotate")
    expect_one_count(table)


def log_in_and_expect_one_count(table: Table, login: str) -> None:
    table.warm_up()
    table.send(login.format(protocol=table.servers.requests[-1].connection.protocol))
    expect_one_count(table)


@scene(at="gateway")
def nor_does_it_after_the_first_login(table: Table) -> None:
    log_in_and_expect_one_count(table, "AUTH green secret")


@scene(at="gateway", LOGIN="1", PIPELINE="1")
def nor_does_it_after_a_login_in_a_pipeline(table: Table) -> None:
    log_in_and_expect_one_count(table, "GET gold; AUTH green secret")


@scene(at="gateway", LOGIN="1")
def nor_does_it_after_a_login_with_a_password_alone(table: Table) -> None:
    log_in_and_expect_one_count(table, "AUTH secret")


@scene(at="gateway", LOGIN="1")
def nor_does_it_after_a_login_by_hello(table: Table) -> None:
    log_in_and_expect_one_count(table, "HELLO {protocol} AUTH green secret")


@scene(at="gateway", only=["redis-py", "asyncio"])
def nor_does_it_after_a_login_by_another_client_of_the_pool(table: Table) -> None:
    table.warm_up()
    expect(table.play("log-in-beside"), "ok")
    expect_one_count(table)


@scene(at="gateway", LOGIN="1")
def a_login_as_the_usual_user_costs_no_repeat(table: Table) -> None:
    table.warm_up()
    table.send("AUTH blue secret")
    table.servers.plan("INCR", lose_reply)
    expect(table.send("INCR gold"), ["1"])


@scene()
def a_message_is_not_sent_twice(table: Table) -> None:
    table.warm_up()
    for messages in ("PUBLISH news 1", "PUBLISH news 2; PUBLISH news 3"):
        table.servers.plan("PUBLISH", lose_reply)
        table.send(messages)
    expect(sorted(table.servers.messages), sorted(set(table.servers.messages)))


@scene(at="nodes")
def no_transaction_runs_without_its_watch_at_another_node(table: Table) -> None:
    def change_the_price(servers: Servers, request: Request) -> Any:
        servers.keys[f"{FAR}price"] = 100

    table.servers.plan("GET", change_the_price)
    answer = table.play("transact", "SET order placed", f"{FAR}price")
    assert not answer.startswith("ok") and "order" not in table.servers.keys, answer


@scene(only=["valkey-go"])
def a_watch_that_no_transaction_could_keep_is_refused(table: Table) -> None:
    [error] = table.send("WATCH price")
    assert "Dedicated" in error, error


# One caller's requests for one tag keep their order, and nothing passes a request with no key.


@scene(at="gateway")
def nothing_passes_a_flush(table: Table) -> None:
    table.warm_up()
    expect(table.send("GET season; INCR season; FLUSHALL; SET ada gold"), ["*", "1", "OK", "OK"])
    expect(table.servers.keys, {"ada": "gold"})


@scene(at="gateway")
def nothing_passes_a_refused_flush(table: Table) -> None:
    table.warm_up()
    table.servers.plan("SET bob", TRY_AGAIN)
    table.servers.plan("FLUSHALL", TRY_AGAIN)
    table.send("SET bob gold; FLUSHALL; SET ada gold")
    expect(table.servers.keys, {"ada": "gold"})


@scene(at="gateway")
def no_write_of_its_pipeline_follows_a_flush_that_may_yet_arrive(table: Table) -> None:
    table.warm_up()
    table.servers.plan("FLUSHALL", lose_request)
    replies = table.send("FLUSHALL; SET ada gold")
    expect_uncertain(replies)
    assert replies[1].startswith("!TRYAGAIN") and not table.servers.keys, replies


@scene(at="gateway")
def a_read_with_no_key_sees_no_later_write(table: Table) -> None:
    table.warm_up()
    expect(table.send("GET season; INCR season; DBSIZE; SET ada gold"), ["*", "1", "1", "OK"])


@scene(at="gateway")
def a_message_follows_the_write_that_it_tells_of(table: Table) -> None:
    table.warm_up()
    table.servers.plan("PUBLISH", lambda servers, request: servers.keys.get("{news}season", 0))
    expect(table.send("GET {news}season; INCR {news}season; PUBLISH news begun"), ["*", "1", "1"])


@scene(at="gateway")
def a_pop_and_a_script_keep_their_places_among_other_tags(table: Table) -> None:
    """The pop may wait for what the earlier write brings about, and the script may publish news of it."""
    table.warm_up()
    for commands, expected in [
        ("GET jobs; RPUSH jobs 7; BLPOP result 1; DEL order", ["GET", "RPUSH", "BLPOP", "DEL"]),
        ("GET ada; INCR ada; EVAL publish 1 bob", ["GET", "INCR", "EVAL"]),
    ]:
        table.servers.requests.clear()
        table.send(commands)
        expect(list(dict.fromkeys(request.name for request in table.servers.requests if request.ticket)), expected)


@scene(at="gateway")
def a_pop_that_is_sent_again_stays_behind_the_write_that_it_awaits(table: Table) -> None:
    """Each list's calls have pauses of their own, and two pushes in doubt must first be settled."""
    numbers = range(8)
    table.warm_up()
    table.servers.plan("BLPOP jobs", lose_request, lose_request, lose_request)
    for number in numbers:
        table.servers.plan(f"BLPOP answers{number}", until(threading.Event(), answer_if_asked))
    asks = (f"RPUSH questions{it} why; RPUSH questions{it} how; BLPOP answers{it} 1" for it in numbers)
    replies = table.send(f"BLPOP jobs 1; {'; '.join(asks)}")
    expect(replies, ["*"] + ["1", "2", "*"] * len(numbers))
    expect([table.servers.keys.get(f"answers{number}") for number in numbers], [[]] * len(numbers))


@scene()
def a_read_that_is_sent_again_sees_no_later_write(table: Table) -> None:
    table.warm_up()
    table.servers.plan("GET", fall_silent)
    expect(table.send("GET gold; INCR gold"), ["*", "1"])


def expect_pushes_in_order(table: Table, commands: str = "RPUSH log 1; RPUSH log 2; RPUSH log 3") -> None:
    """Each push is stored in its turn, or is refused and not stored."""
    replies = table.send(commands)[-commands.count("RPUSH") :]
    assert all(reply.isdigit() or reply.startswith("!TRYAGAIN") for reply in replies), replies
    expect(table.servers.keys["log"], [str(turn) for turn, reply in enumerate(replies, 1) if reply.isdigit()])


@scene()
def a_refused_write_does_not_run_behind_a_later_one(table: Table) -> None:
    table.warm_up()
    table.servers.plan("RPUSH", TRY_AGAIN)
    expect_pushes_in_order(table)


@scene()
def nor_does_it_if_the_replies_are_lost(table: Table) -> None:
    table.warm_up()
    table.servers.plan("RPUSH", fall_silent, lose_reply)
    expect_pushes_in_order(table)


@scene()
def nor_does_a_write_that_was_answered_as_uncertain(table: Table) -> None:
    table.warm_up()
    table.servers.plan("RPUSH", refuse("UNCERTAIN the owner has failed"))
    expect_pushes_in_order(table)


def send_away(servers: Servers, request: Request) -> Any:
    """The lane arrives just after this request."""
    servers.owner = 1
    reply = servers.run(request)
    servers.owner = 0
    return reply


@scene(at="nodes")
def nor_does_a_write_that_was_redirected(table: Table) -> None:
    table.warm_up()
    table.servers.plan("RPUSH", send_away)
    expect_pushes_in_order(table)


@scene(at="nodes")
def nor_does_it_if_the_later_reply_is_lost(table: Table) -> None:
    table.warm_up()
    table.servers.plan("RPUSH", send_away, lose_reply)
    expect_pushes_in_order(table)


@scene(at="nodes")
def nor_does_it_if_the_lane_goes_back_at_once(table: Table) -> None:
    def run_and_go_back(servers: Servers, request: Request) -> Any:
        reply = servers.run(request)
        servers.owner = 1
        return reply

    table.warm_up()
    table.servers.plan("RPUSH", send_away, run_and_go_back)
    expect_pushes_in_order(table, "RPUSH log 1; RPUSH log 2")


@scene(at="nodes", only=["redis-py", "asyncio", "jedis"])
def one_try_sends_a_slots_writes_to_one_node(table: Table) -> None:
    """The other libraries route a pipeline by themselves, or take its commands one by one."""
    table.warm_up()
    table.servers.plan("RPUSH", move_to(1), move_to(2))
    expect(table.send("RPUSH log 1; RPUSH log 2"), ["1", "2"])


@scene()
def after_a_silence_only_the_writes_that_have_not_run_are_run(table: Table) -> None:
    def run_in_silence(servers: Servers, request: Request) -> Any:
        fall_silent(servers, request)
        servers.run(request)

    table.warm_up()
    table.servers.plan("RPUSH", run_in_silence, fall_silent, fall_silent)
    expect(table.send("RPUSH log 1; RPUSH log 2; RPUSH log 3"), ["1", "2", "3"])


@scene(at="gateway")
def a_pop_that_is_settled_has_a_deadline_too(table: Table) -> None:
    table.warm_up()
    table.servers.plan("RPUSH", lose_reply)
    table.servers.plan("EVAL", fall_silent)
    table.servers.plan("BLPOP", lose_request)
    expect(table.send("RPUSH log 1; BLPOP log 1"), ["1", "*"])


@scene()
def writes_whose_replies_are_lost_all_run_in_order(table: Table) -> None:
    table.warm_up()
    table.servers.plan("RPUSH", lose_reply)
    expect(table.send("RPUSH log 1; RPUSH log 2; RPUSH log 3"), ["1", "2", "3"])


@scene()
def they_do_so_at_a_node_that_runs_no_scripts(table: Table) -> None:
    """A node of 0.4.0 gives a stand-in this error, and keeps it as the receipt."""
    table.warm_up()
    table.servers.stand_in_error = "ERR scripts are turned off on this node, by --no-scripts"
    table.servers.plan("RPUSH", lose_reply)
    expect(table.send("RPUSH log 1; RPUSH log 2; RPUSH log 3"), ["1", "2", "3"])


@scene()
def they_do_so_for_a_user_who_may_run_no_scripts(table: Table) -> None:
    """A node of 0.4.0 refuses such a user's stand-in."""
    table.warm_up()
    table.servers.plan("RPUSH", lose_reply)
    table.servers.plan("EVAL", *[refuse("NOPERM this user may not run EVAL")] * 100)
    expect(table.send("RPUSH log 1; RPUSH log 2; RPUSH log 3"), ["1", "2", "3"])


@scene(at="nodes")
def a_new_map_lets_no_write_pass_one_that_awaits_its_redirection(table: Table) -> None:
    table.warm_up()
    table.servers.plan("INCR", move_to(1))
    table.servers.plan("RPUSH", fall_silent)
    expect_pushes_in_order(table, "INCR other; RPUSH log 1; AWAIT; RPUSH log 2")


@scene(at="gateway")
def a_divided_write_keeps_its_place_among_the_writes_to_each_of_its_keys(table: Table) -> None:
    table.warm_up()
    table.servers.plan("MSET", TRY_AGAIN)
    expect(table.send("MSET ada old bob old; SET bob new"), ["OK", "OK"])
    expect(table.servers.keys, {"ada": "old", "bob": "new"})


# A call that was given up never takes effect after that client's later write.


@scene()
def a_write_that_was_given_up_undoes_no_later_one(table: Table) -> None:
    table.warm_up()
    table.servers.plan("SET gold", *GIVE_UP)
    expect_uncertain(table.send("SET gold old"))
    late = table.servers.arrived("SET")[-1]
    expect(table.send("SET gold new"), ["OK"])
    table.servers.run(late)
    expect(table.servers.keys["gold"], "new")


def expect_reset_after_silence(table: Table) -> None:
    """Only that keeps a request with no ticket from arriving late, such as a flush that was sent behind this one."""
    ending: Future[int] = Future()

    def await_the_end(servers: Servers, request: Request) -> Any:
        poll = select.poll()
        poll.register(request.connection.socket, select.POLLRDHUP)
        ending.set_result(poll.poll()[0][1])
        raise Broken

    table.warm_up()
    table.servers.plan("INCR", await_the_end)
    expect(table.send("INCR gold"), ["1"])
    assert ending.result(LIMIT) & select.POLLERR, "the connection was closed with no reset"


@scene(at="gateway")
def a_silent_connection_is_reset(table: Table) -> None:
    expect_reset_after_silence(table)


@scene(at="gateway", only=["ioredis"], TLS="1")
def a_silent_connection_with_tls_is_reset(table: Table) -> None:
    expect_reset_after_silence(table)


@scene()
def a_pop_that_was_given_up_takes_no_later_job(table: Table) -> None:
    table.warm_up()
    table.servers.plan("BLPOP", *GIVE_UP)
    expect_uncertain(table.send("BLPOP jobs 0"))
    expect(table.send("RPUSH jobs job"), ["1"])
    table.servers.run(table.servers.arrived("BLPOP")[0])
    expect(table.servers.keys["jobs"], ["job"])


@scene()
def nor_does_it_take_the_job_of_a_script_that_names_no_key(table: Table) -> None:
    table.warm_up()
    table.servers.plan("BLPOP", *GIVE_UP)
    expect_uncertain(table.send("BLPOP jobs 0"))
    table.send("EVAL push 0 pushes")
    expect(table.servers.keys, {"pushes": 1})
    table.servers.keys["jobs"] = ["job"]
    table.servers.run(table.servers.arrived("BLPOP")[0])
    expect(table.servers.keys["jobs"], ["job"])


@scene(only=["go-redis", "valkey-go", "asyncio", "lettuce"])
def nor_does_a_pop_whose_caller_stopped_waiting(table: Table) -> None:
    table.warm_up()
    table.servers.plan("BLPOP", until(threading.Event(), fall_silent))
    while not table.servers.arrived("BLPOP"):
        table.send("BLPOP jobs 0", milliseconds=300)
    expect(table.send("RPUSH jobs job"), ["1"])
    table.servers.run(table.servers.arrived("BLPOP")[0])
    expect(table.servers.keys["jobs"], ["job"])


@scene()
def a_write_that_was_given_up_does_not_follow_a_later_pop(table: Table) -> None:
    table.warm_up()
    table.servers.plan("RPUSH", *GIVE_UP)
    expect_uncertain(table.send("RPUSH jobs job"))
    table.send("BLPOP jobs 1")
    table.servers.run(table.servers.arrived("RPUSH")[0])
    assert not table.servers.keys.get("jobs")


@scene(at="gateway")
def giving_up_one_write_tears_no_divided_write(table: Table) -> None:
    """The first share of the MSET has run. The second waits, while another caller gives up and writes again."""
    has_written_again = threading.Event()

    def run_last_share(servers: Servers, request: Request) -> Any:
        if has_written_again.is_set() and not servers.is_shut_out(request):
            return servers.run(request)
        return Error("UNCERTAIN some shares have run")

    table.warm_up()
    table.servers.plan("MSET", until(threading.Event(), run_last_share))
    divided = table.begin("send", "MSET ada 1 bob 1")
    table.servers.wait_until(lambda: table.servers.arrived("MSET"))
    table.servers.plan("SET gold", refuse("UNCERTAIN the owner has failed"), GIVE_UP[1])
    expect_uncertain(table.send("SET gold old"))
    late = table.servers.arrived("SET")[-1]
    expect(table.send("SET gold new"), ["OK"])
    table.servers.run(late)
    has_written_again.set()
    expect(divided(), "ok OK")
    expect(table.servers.keys["gold"], "new")
