// Draws view.json once a second. Labels come from the nodes, so text is only ever set as text.

const MAX_CARDS = 24;
const MAX_TROUBLED = 6;
const NEARLY_FULL_PERCENT = 85;
const PROMISED_RATIO = 1.7;
const STRIPE_STATES = ["protected", "moving", "repairing", "degraded", "bare", "unknown", "unavailable"];
const NODE_STATES = ["up", "filling", "draining", "drained", "rebuilding", "catching-up", "slow", "silent", "dead"];
const MEMORY_PARTS = ["records", "index", "holes", "parity", "buffers", "other"];

// Elements

const $ = (id) => document.getElementById(id);
const setText = (id, text) => { if ($(id).textContent !== text) $(id).textContent = text; };

function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

function svgElement(tag, attributes, text = "") {
  const made = document.createElementNS($("latency-chart").namespaceURI, tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.textContent = text;
  return made;
}

/** Gives `parent` this many children. It keeps those that it has, so that a tooltip stays open. */
function resizeChildren(parent, count, tag) {
  while (parent.children.length > count) parent.lastChild.remove();
  while (parent.children.length < count) parent.append(element(tag, ""));
  return [...parent.children];
}

/** Gives `parent` a square for each [class, title]. */
function drawSquares(parent, cells) {
  resizeChildren(parent, cells.length, "i").forEach((square, index) => {
    const [className, title] = cells[index];
    if (square.className !== className || square.title !== title) Object.assign(square, { className, title });
  });
}

/** A sentence with its `commands` set as code. */
const withCodeSpans = (text) => text.split("`").map((part, index) => (index % 2 ? element("code", "", part) : part));
const legendKey = (tone, ...children) => element("span", `key ${tone}`, ...children);
const stateLabel = (state) => (state === "bare" ? "at risk" : state);

function legend(id, order, states) {
  const counts = order.map((state) => [state, states.filter((it) => it === state).length]);
  const present = counts.filter(([, count]) => count > 0);
  $(id).replaceChildren(...present.map(([state, count]) => legendKey(state, `${count.toLocaleString("en")} ${stateLabel(state)}`)));
}

// Number formatting

function scaled(value, step, units) {
  let unit = 0;
  for (; value >= 999.5 && unit + 1 < units.length; unit++) value /= step;
  return Number(value.toPrecision(3)) + units[unit];
}

const amount = (value) => scaled(value, 1000, ["", "k", "M", "G"]);
const bytes = (value) => scaled(value, 1024, [" B", " KiB", " MiB", " GiB", " TiB", " PiB"]);
const micros = (value) => scaled(value, 1000, [" µs", " ms", " s"]);
const duration = (seconds) => (seconds < 120 ? `${seconds} s` : `${Math.round(seconds / 60)} min`);
const count = (number, noun) => `${number.toLocaleString("en")} ${noun}${number === 1 ? "" : "s"}`;

// The parts of the page

function drawAnswer({ health, verdict, summary, warnings, slack, code, cluster, traffic }) {
  document.title = `${health} · Stripewell`;
  $("main").className = health;
  setText("identity", code ? `cluster ${cluster} · coded ${code.k}+${code.m} · ${amount(traffic.keys)} keys` : "");
  setText("health", health);
  setText("verdict", verdict);
  $("summary").replaceChildren(...withCodeSpans(summary));
  setText("slack", health === "unknown" ? "?" : `${Math.max(slack, 0)}`);
  setText("slack-note", `more ${slack === 1 ? "host" : "hosts"} can fail with no loss`);
  $("warnings").replaceChildren(...warnings.map((warning) => element("li", "", ...withCodeSpans(warning))));
}

function drawRepair(repair) {
  $("repair").hidden = repair === null;
  if (repair === null) return;
  const { label, percent, detail, time_left } = repair;
  $("repair-bar").hidden = percent === null;
  $("repair-done").style.width = `${percent ?? 0}%`;
  setText("repair-share", percent === null ? label : `${label} ${percent}%`);
  setText("repair-detail", detail);
  setText("repair-left", time_left ?? "");
}

function drawFill(fullest) {
  $("fill").hidden = fullest === null;
  if (fullest === null) return;
  const [detail, percent] = fullest;
  $("fill-done").className = percent >= 100 ? "unavailable" : percent >= NEARLY_FULL_PERCENT ? "degraded" : "protected";
  $("fill-done").style.width = `${percent}%`;
  setText("fill-share", `Memory ${percent}% full`);
  setText("fill-detail", detail);
}

function drawCatchUp(facts) {
  $("catch-up").hidden = facts.length === 0;
  $("catch-up").replaceChildren(legendKey("catching-up", `Catch-up: ${facts.join(" · ")}`));
}

function drawBackup({ backup, code }) {
  $("backup").hidden = !code;
  const tone = backup?.is_in_trouble === false ? "protected" : "degraded";
  $("backup").replaceChildren(legendKey(tone, backup ? `Backup: ${backup.lag}, in ${backup.url}` : "No backup"));
}

const load = (node) => (node.resident === null ? "–" : `${bytes(node.resident)} · ${amount(node.requests_per_s)}/s`);
const lanesConcerned = (node) => ({ rebuilding: node.unfinished_lanes, "catching-up": node.catching_up_lanes })[node.condition] ?? node.lanes;
const laneSummary = (node) => (lanesConcerned(node) ? count(lanesConcerned(node), "lane") : "");
const keeping = (node) => (node.unkept_lanes ? `${count(node.unkept_lanes, "lane")} not kept` : node.keeps_lanes ? "state directory" : "no state directory");

const fill = (node) => (node.fill_percent === null ? [] : [`${node.fill_percent}% full`]);

function addressLine(address) {
  const parts = [address.slice(0, address.lastIndexOf(":")), address.slice(address.lastIndexOf(":"))];
  return element("b", "", ...parts.map((part) => element("span", "", part)));
}

function card(node) {
  const state = element("span", "", element("em", "", node.condition), ` ${laneSummary(node)}`);
  const lines = [node.location, state, keeping(node), load(node), ...fill(node)].map((line) => element("span", "", line));
  return element("div", `card ${node.condition}`, addressLine(node.address), ...lines);
}

function departedCard(node) {
  const state = element("span", "", element("em", "", node.condition), ` for ${node.away}`);
  return element("div", "card dead", addressLine(node.address), element("span", "", node.location), state);
}

function drawPods(nodes, departed) {
  const cell = (node) => [node.condition, `${node.address}\n${node.location}, pod ${node.pod}\n${node.condition} ${laneSummary(node)}\n${keeping(node)}`];
  const pods = [...Map.groupBy(nodes, (node) => node.pod).values()];
  resizeChildren($("pods"), pods.length, "div").forEach((block, index) => drawSquares(block, pods[index].map(cell)));
  $("pods").style.setProperty("--cell", `${nodes.length > 500 ? 10 : nodes.length > 120 ? 19 : 26}px`);

  const urgency = (node) => NODE_STATES.indexOf(node.condition);
  const worst = [...nodes, ...departed].filter(urgency).sort((a, b) => urgency(b) - urgency(a)).slice(0, MAX_TROUBLED);
  $("troubled").replaceChildren(...worst.map((node) => legendKey(node.condition, `${node.address} ${node.condition}, ${node.location}`)));
}

function drawNodes({ nodes, departed }) {
  legend("node-legend", NODE_STATES, [...nodes, ...departed].map((node) => node.condition));
  const few = nodes.length <= MAX_CARDS;
  $("cards").replaceChildren(...(few ? [...nodes.map(card), ...departed.slice(0, MAX_CARDS).map(departedCard)] : []));
  drawPods(few ? [] : nodes, few ? [] : departed);
}

function stripeState([health, slack, moving]) {
  if (health === "protected") return moving ? "moving" : health;
  return slack === 0 && health !== "unavailable" ? "bare" : health;
}

function drawStripes(stripes) {
  const states = stripes.map(stripeState);
  legend("stripe-legend", STRIPE_STATES, states);
  const isBesideNodes = $("stripes-card").offsetTop === $("nodes-card").offsetTop;
  const height = Math.max(stripes.length > 1000 ? 330 : 150, isBesideNodes ? 0.75 * $("cards").clientHeight : 0);
  const pitch = Math.min(44, Math.max(4, Math.floor(Math.sqrt(($("stripes").clientWidth * height) / stripes.length))));
  const gap = Math.ceil(pitch / 9);
  $("stripes").style.setProperty("--cell", `${pitch - gap}px`);
  $("stripes").style.setProperty("--gap", `${gap}px`);
  drawSquares($("stripes"), states.map((state, id) => [state, `stripe ${id}: ${stripes[id][0]}, survives ${count(Math.max(stripes[id][1], 0), "more failure")}`]));
}

function drawMemory({ memory, health }) {
  const hasRatio = memory.ratio_is_meaningful && memory.ratio !== null;
  setText("ratio", hasRatio ? `${memory.ratio.toFixed(2)}x` : bytes(memory.resident));
  setText("sizes", hasRatio ? `${bytes(memory.resident)} for ${bytes(memory.raw)}${health === "repairing" ? ", so far" : ""}` : "too little data for a ratio");

  const full = Math.max(1, memory.resident, 2 * memory.raw);
  const share = (part) => (hasRatio ? (memory[part] / memory.raw).toFixed(2) : bytes(memory[part]));
  drawSquares($("memory-bar"), MEMORY_PARTS.map((part) => [part, part]));
  MEMORY_PARTS.forEach((part, index) => ($("memory-bar").children[index].style.width = `${(100 * memory[part]) / full}%`));
  $("promise").hidden = !hasRatio;
  $("promise").style.right = `${100 - (100 * PROMISED_RATIO * memory.raw) / full}%`;
  $("memory-parts").replaceChildren(...MEMORY_PARTS.map((part) => legendKey(part, part, element("b", "", share(part)))));
}

// Charts. A scale has the values of its three grid lines, and gives a value's height from 0 to 1.

function linearScale(values) {
  const most = Math.max(2, ...values);
  const decade = 10 ** Math.floor(Math.log10(most));
  const top = decade * [1, 2, 3, 4, 6, 8, 10].find((step) => step * decade >= most);
  return { rules: [0, top / 2, top], height: (value) => value / top, spell: amount };
}

function logScale(values) {
  const low = Math.floor(Math.log10(Math.min(100, ...values)));
  const decades = 2 * Math.ceil((Math.log10(Math.max(1000, ...values)) - low) / 2);
  const rules = [0, decades / 2, decades].map((decade) => 10 ** (low + decade));
  return { rules, height: (value) => (Math.log10(value) - low) / decades, spell: micros };
}

function drawChart(name, trend, series, scaleFor) {
  const svg = $(`${name}-chart`);
  const scale = scaleFor(Object.values(series).flatMap((field) => trend.map((it) => it[field])).filter((it) => it !== null));
  const [left, right, top, bottom] = [48, svg.clientWidth, 6, svg.clientHeight - 18];
  const now = trend.at(-1).unix_s;
  const window_s = [30, 60, 120].find((it) => now - trend[0].unix_s <= it) ?? 300;
  const shown = trend.filter((it) => now - it.unix_s <= window_s);
  const x = (sample) => right - ((right - left) * (now - sample.unix_s)) / window_s;
  const y = (value) => bottom - (bottom - top) * scale.height(value);

  const bands = shown.slice(1).flatMap((it, index) => {
    const [from, to] = [Math.round(x(shown[index])), Math.round(x(it))];
    const calm = it.health === "protected" || it.health === "forming" || to <= from;
    return calm ? [] : svgElement("rect", { class: it.health, x: from, y: top, width: to - from, height: bottom - top });
  });
  const rules = scale.rules.flatMap((value) => [
    svgElement("line", { x1: left, x2: right, y1: y(value), y2: y(value) }),
    svgElement("text", { x: left - 7, y: y(value) + 4, "text-anchor": "end" }, scale.spell(value)),
  ]);
  const times = [
    svgElement("text", { x: left, y: bottom + 16 }, `${duration(window_s)} ago`),
    svgElement("text", { x: right, y: bottom + 16, "text-anchor": "end" }, "now"),
  ];
  const lines = Object.entries(series).map(([tone, field]) => {
    const pen = (index) => (shown[index - 1]?.[field] == null ? "M" : "L");
    const strokes = shown.map((it, index) => (it[field] === null ? "" : `${pen(index)}${x(it)} ${y(it[field])}h0`));
    return svgElement("path", { class: tone, d: strokes.join("") });
  });
  svg.replaceChildren(...bands, ...rules, ...times, ...lines);
  $(`${name}-legend`).replaceChildren(...Object.keys(series).map((tone) => legendKey(tone, tone)));
}

function drawTraffic({ traffic, trend }) {
  const bound = (latency) => (latency ? `< ${micros(latency.p99_us)}` : "–");
  setText("throughput", amount(traffic.reads_per_s + traffic.writes_per_s));
  setText("clients", `from ${count(traffic.clients, "connection")}`);
  setText("latency", bound(traffic.read_latency));
  setText("write-latency", `for reads, ${bound(traffic.write_latency)} for writes`);
  const refused = trend.some((it) => it.refusals_per_s) ? { refused: "refusals_per_s" } : {};
  drawChart("throughput", trend, { reads: "reads_per_s", writes: "writes_per_s", ...refused }, linearScale);
  drawChart("latency", trend, { reads: "read_p99_us", writes: "write_p99_us" }, logScale);
}

function draw(view) {
  drawAnswer(view);
  drawRepair(view.repair);
  drawFill(view.fullest);
  drawCatchUp(view.catch_up);
  drawBackup(view);
  if (view.health === "forming") return;
  drawNodes(view);
  setText("terms", view.terms);
  drawStripes(view.stripes);
  drawMemory(view);
  setText("compression", `Compression: ${view.compression}`);
  drawTraffic(view);
}

async function fetchView() {
  const response = await fetch("view.json", { signal: AbortSignal.timeout(4000) });
  return response.ok ? response.json() : null;
}

async function refresh() {
  const view = await fetchView().catch(() => null);
  setTimeout(refresh, 1000);
  $("stale").hidden = view !== null;
  if (view === null) return;
  draw(view);
  // The charts and the squares are drawn to fit.
  window.onresize = () => draw(view);
}

refresh();
