//! Runs hostile and ordinary scripts on Luau and on piccolo, each with 25 ms and 32 MiB.
//!
//! Every case has a process of its own, since some never end.

use std::process::Command;
use std::time::{Duration, Instant};

const TIME_LIMIT: Duration = Duration::from_millis(25);
const MEMORY_LIMIT_BYTES: usize = 32 << 20;

fn cases() -> Vec<(&'static str, String)> {
    let long = "local a = 'aaaaaaaaaaaaaaaa' for i = 1, 17 do a = a .. a end local b, x = a .. 'b' ";
    let keys: Vec<_> = (0..=29).rev().map(|power| format!("[{}]=1", 1u64 << power)).collect();
    let sparse = format!("local t = {{{}}} ", keys.join(","));
    let fill = "local t = {} for i = 1, 2e5 do t[i] = (i * 7919) % 100003 end ";
    vec![
        ("empty loop", "while true do end".into()),
        ("caught loop", "while true do pcall(function() while true do end end) end".into()),
        ("sparse unpack", format!("{sparse} return unpack(t, -1e6)")),
        ("sparse remove", format!("{sparse} table.remove(t, 1)")),
        ("sparse sort", format!("{sparse} table.sort(t, rawequal)")),
        ("gsub of %0", "return ('a'):rep(1e6):gsub('', ('%0'):rep(1e6))".into()),
        ("backtracking", "return ('a'):rep(1000):find('.-.-.-.-.-b')".into()),
        ("plain find", "return ('a'):rep(2e6):find(('a'):rep(1e6) .. 'b', 1, true)".into()),
        ("long set", "return ('a'):rep(1e5):find('[' .. ('b'):rep(1e5) .. 'a]*c')".into()),
        ("a<b in a loop", format!("{long} while true do x = a < b end")),
        ("a<b 10,000 times", format!("{long} {}", "x=a<b ".repeat(10_000))),
        ("a..b 9,000 times", format!("{long} {}", "x=a..b ".repeat(9_000))),
        ("sort of numbers", format!("{fill} table.sort(t)")),
        ("sort of long strings", format!("{long} local t = {{}} for i = 1, 3000 do t[i] = i % 2 == 0 and a or b end table.sort(t)")),
        ("64 KiB of ''or", format!("return {}''", "''or".repeat(16_000))),
        ("64 KiB of ...or", format!("return {}''", "...or".repeat(13_000))),
        ("10/2", "return tostring(10 / 2)".into()),
        ("0.1+0.2", "return tostring(0.1 + 0.2)".into()),
        ("1e15", "return tostring(1e15)".into()),
        ("unpack", "return tostring(unpack({1}))".into()),
        ("table.getn", "return tostring(table.getn({1}))".into()),
        ("tonumber", "return tostring(tonumber('12'))".into()),
        ("string.format", "return string.format('%d', 3.5)".into()),
        ("error text", "local t return select(2, pcall(function() return t.x end))".into()),
    ]
}

fn luau(script: &str) -> String {
    let (lua, started) = (mlua::Lua::new(), Instant::now());
    lua.sandbox(true).unwrap();
    lua.set_memory_limit(MEMORY_LIMIT_BYTES).unwrap();
    lua.set_interrupt(move |_| match started.elapsed() > TIME_LIMIT {
        true => Err(mlua::Error::runtime("stopped")),
        false => Ok(mlua::VmState::Continue),
    });
    match lua.load(script).set_name("=s").eval::<mlua::Value>() {
        Ok(value) => value.to_string().unwrap(),
        Err(error) => error.to_string(),
    }
}

fn piccolo(script: &str) -> String {
    use piccolo::{Closure, Executor, Fuel, Lua, Value};
    let (mut lua, started) = (Lua::core(), Instant::now());
    let executor = lua.try_enter(|context| {
        let closure = Closure::load(context, None, script.as_bytes())?;
        Ok(context.stash(Executor::start(context, closure.into(), ())))
    });
    let executor = match executor {
        Ok(executor) => executor,
        Err(error) => return error.to_string(),
    };
    while !lua.enter(|context| context.fetch(&executor).step(context, &mut Fuel::with(64))) {
        if started.elapsed() > TIME_LIMIT || lua.total_memory() > MEMORY_LIMIT_BYTES {
            return "stopped".into();
        }
    }
    lua.enter(|context| match context.fetch(&executor).take_result::<Value>(context).unwrap() {
        Ok(value) => value.to_string(),
        Err(error) => error.to_string(),
    })
}

fn main() {
    let arguments: Vec<_> = std::env::args().collect();
    if let [_, engine, index] = &arguments[..] {
        let (script, started) = (&cases()[index.parse::<usize>().unwrap()].1, Instant::now());
        let result = if engine == "luau" { luau(script) } else { piccolo(script) };
        return print!("{} ms: {:.70}", started.elapsed().as_millis(), result.replace('\n', " "));
    }
    for (index, (name, _)) in cases().iter().enumerate() {
        for engine in ["luau", "piccolo"] {
            let child = ["10", &arguments[0], engine, &index.to_string()].map(str::to_owned);
            let output = Command::new("timeout").args(child).output().unwrap();
            let text = String::from_utf8_lossy(&output.stdout);
            println!("{name:22} {engine:8} {text} ({})", output.status);
        }
    }
}
