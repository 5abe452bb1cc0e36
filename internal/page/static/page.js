import {$, ask, button, count, element, forgetToken, plainName, sentence, setText, showSize, signIn} from "/shared.js";

// Words

const waits = {
  directory: "Looking for the network. Check that you are online. If this lasts, ask the newsroom for its newest invitation.",
  line: "Your connection is slow or busy, so this takes longer.",
  entry: "Waiting to reach the network. Check that you are online.",
  circuit: "Looking for a private route to the newsroom. This usually passes by itself.",
  inbox: "Waiting for the newsroom’s inbox to answer. It may be switched off for now.",
  room: "The newsroom’s inbox is busy. Waiting for your turn.",
  receipt: "Waiting for the newsroom’s inbox to confirm that it has everything.",
  reply: "Waiting for the rest of a reply.",
  turn: "Another Lanternpost program is using this conversation. If you have suspended it, resume it or end it.",
};
const statuses = {
  queued: "Sending. It is not saved yet, so keep Lanternpost running.",
  saved: "Saved. The newsroom’s inbox has it.",
  cancelled: "Stopped. Some of it may have arrived already.",
  lost: "Lost. The newsroom no longer has all of this, so please send it again.",
  unchecked: "This cannot be checked. Ask the newsroom whether it has all of this, or send it again.",
};
const statusOf = ({status}) => status === "queued" && state.blocked ? "Not known to be saved. It may have arrived before the newsroom blocked this conversation." : statuses[status];
const failures = {
  sending: "Sending has not worked yet. Lanternpost will try again.",
  receiving: "Replies cannot be fetched just now. Lanternpost will try again.",
  fetching: "Not all of the replies’ files could be saved.",
};
const refusals = {
  wrong_passphrase: "That is not the passphrase. Check capital letters and spaces, and try again.",
  other_inbox: "The conversation in this folder is with another newsroom. Give that newsroom’s invitation, or write to this one with a codename. If it is the same newsroom at a new address, stop Lanternpost, and use its command “send --moved”.",
  too_large: "This message is too long. Put it in a file, and add that instead.",
};

function describeLoss({messages, files}) {
  const total = runs => runs.reduce((sum, [first, last]) => sum + last - first + 1, 0);
  const numbers = runs => runs.map(([first, last]) => first === last ? first : `${first} to ${last}`).join(", ");
  const name = which => [[messages[which], "message"], [files[which], "file"]].filter(([runs]) => runs?.length)
    .map(([runs, thing]) => `${count(total(runs), thing)} (number ${numbers(runs)})`).join(" and ");
  const lost = name("gone"), unchecked = name("unchecked");
  return (lost && `It has lost ${lost}. `) + (unchecked && `An earlier release kept too little to check ${unchecked}. `) +
    "Nothing else is gone that this copy of the conversation has seen saved.";
}

const describeHad = ({had, catching_up}) =>
  `Welcome back. Before this visit, the newsroom’s inbox had saved ${count(had.messages, "message")} and ${count(had.files, "file")} from you. ` +
  "If you sent more, the rest was cut short or lost, so send it again." + (catching_up ? "\nFetching your replies…" : "");

// The API

let state = {version: 0}, following = false;

function call(method, path, body, asFile) {
  // Once the program has stopped, anyone may take its port.
  if (state.phase === "stopped" && !following) return Object.assign(Promise.reject(new Error("Lanternpost does not answer, so nothing was done.")), {abort() {}});
  const onprogress = ({loaded, total}) => $("prepared").value = total && (1 + loaded / total) / 2; // the first half was for the digests
  return ask(method, path, body, {refusals, onprogress, asFile});
}

// tell makes a call whose outcome shows in the next state.
const tell = (method, path) => call(method, path).catch(error => {
  if (error.code !== "not_found") complain($("compose"), error.message);
});

async function follow() {
  if (following) return;
  following = true;
  try {
    await signIn(() => !["stopped", "refused", "forgotten"].includes(state.phase));
    askAboutAttempt();
    while (state.phase !== "forgotten") show(await call("GET", "state?after=" + state.version));
  } catch (error) {
    // A page that cannot hear of forgetting must hold nothing of the conversation.
    const stranded = state.stranded || [...shown.values()].some(({entry}) => entry.status === "queued");
    show({phase: error.code === "unauthorized" && state.phase !== "stopped" ? "refused" : "stopped", version: 0, stranded, codename: state.codename});
  }
  following = false;
}

// askAboutAttempt follows a reload that has interrupted Send. The history's entry has only the attempt's random name.
async function askAboutAttempt() {
  const attempt = history.state?.attempt;
  if (!attempt || !$("preparing").hidden) return;
  const outcome = await call("POST", `attempts/${attempt}/end`).catch(() => null);
  if (!outcome || history.state?.attempt !== attempt) return;
  history.replaceState(null, "");
  if (!outcome.queued) complain($("compose"), "Your last message was not sent, since this page was reloaded before Lanternpost had taken it. Please write it again.");
}

// Showing the state

const mostShown = 2000, mostInMemory = 500e6;
const shown = new Map(); // from a letter's or a reply's ID to its entry and its node

function show(next) {
  if (state.phase === "forgotten") return;
  const before = state;
  state = next;
  if (state.phase !== before.phase) enterPhase();
  if (state.phase === "new") showChecking();
  if (state.phase !== "open") return;
  setText($("had"), state.had ? describeHad(state) : "");
  if (before.phase === "open" && String(state.reporters) !== String(before.reporters)) offerReporters(true);
  setText($("went-back"), state.went_back ?? "");
  setText($("news"), state.reporter_news ?? "");
  $("overdue").hidden = !state.overdue;
  if (String(state.reporters) !== String(before.reporters) || state.blocked !== before.blocked) for (const {entry} of shown.values()) if (entry.letter) showEntry(entry);
  if (state.blocked !== before.blocked) $("spoken").textContent = "";
  state.entries.forEach(showEntry);
  $("unsaved").hidden = ![...shown.values()].some(({entry}) => entry.status === "queued");
  showProgress();
  $("loss").hidden = !state.loss;
  if (state.loss && state.loss.id !== before.loss?.id) {
    setText($("lost"), describeLoss(state.loss));
    $("loss").scrollIntoView({block: "nearest"});
  }
  const {waiting, ...failed} = state.problems;
  setText($("waiting"), state.awaits && !state.blocked ? `${waits[state.awaits]} Lanternpost keeps trying.${waiting ? `\nDetails: ${waiting}.` : ""}` : "");
  setText($("problems"), state.blocked ? sentence(state.blocked) : Object.keys(failed).sort().map(work => `${failures[work]}\nDetails: ${failed[work]}.`).join("\n"));
  acknowledgeReplies();
}

function enterPhase() {
  document.body.classList.toggle("codename", !!state.codename);
  $("begin").hidden = !!state.stored;
  $("resume").hidden = !state.stored;
  showCodenameStep();
  for (const section of document.querySelectorAll("section")) section.hidden = section.id !== "phase-" + state.phase;
  for (const node of document.querySelectorAll(".fingerprint")) node.textContent = state.fingerprint ?? "";
  $("started").textContent = state.started_in ? `the folder ${state.started_in}` : "the same folder";
  const interrupted = state.phase === "closed" || state.phase === "stopped";
  if (!interrupted && state.phase !== "open") dropDraft();
  offerDraft(interrupted ? $("text").value : "");
  $("stranded").hidden = !state.stranded;
  $("unsaved").hidden = true;
  document.body.classList.toggle("unknown", !!state.unknown);
  $("doubtful").hidden = !(interrupted && doubtful);
  $("left").hidden = !(state.phase === "forgotten" && state.folder);
  $("left").textContent = $("left").hidden ? "" : `The folder ${state.folder}, which holds files that Lanternpost does not know`;
  $("keep").textContent = state.phase === "forgetting" ? "Close" : state.codename ? "Stay" : "Keep it";
  for (const id of ["invite", "begin", "unlock"]) $(id).reset();
  complain($("resume"), "");
  for (const id of ["thread", "spoken", "lost", "waiting", "problems", "news", "had", "went-back"]) $(id).replaceChildren();
  shown.clear();
  wanted.clear();
  offerReporters((state.reporters ?? []).length > 1);
  $("forget").hidden = ["invitation", "forgotten", "refused"].includes(state.phase);
  if ($("forget").hidden && state.phase !== "invitation") {
    $("confirm").close();
    forgetToken();
  }
  $("phase-" + state.phase).querySelector("[data-first], h1[tabindex]").focus({preventScroll: true});
}

function offerReporters(mustChoose) {
  // There is no default, or an answer to one reporter could go to all after a reload or a change of reporters.
  $("for").replaceChildren(new Option("Choose…", ""), new Option("All the reporters", ""), ...(state.reporters ?? []).map(name => new Option(name, name)));
  $("choice").hidden = !mustChoose;
  showReaders();
}

function offerDraft(text) {
  $("kept").textContent = text;
  $("unsent").hidden = !text;
}

function dropDraft() {
  doubtful = false;
  $("text").value = "";
  setFiles([]);
  offerDraft("");
}

const undecided = () => !$("choice").hidden && $("for").selectedIndex < 1;

const list = names => new Intl.ListFormat("en-GB").format(names);

function showReaders() {
  $("readers").hidden = undecided();
  const readers = $("for").value ? [$("for").value] : state.reporters ?? [];
  $("readers").className = readers.length ? "soft" : "note warning";
  $("readers").textContent = readers.length
    ? `Only ${list(readers)} can open what you send.${$("for").value ? " A reporter can pass on what they can read." : ""}`
    : "This invitation names no reporters, so whoever runs the newsroom’s inbox can read what you send.";
}

// placeCard puts a reply before any that comes later.
function placeCard(card, order) {
  const later = order && [...$("thread").children].find(other => other.order > order);
  return $("thread").insertBefore(Object.assign(card, {order}), later || null);
}

function showEntry(entry) {
  const id = entry.letter ?? entry.reply, before = shown.get(id);
  const node = before && before.entry.order === entry.order ? before.node : placeCard(before?.node ?? element("li", ""), entry.order);
  const focused = node.contains(document.activeElement);
  node.className = `card ${entry.letter ? "letter" : "reply"} ${entry.status}`;
  node.replaceChildren(...(entry.letter ? letterParts(entry) : replyParts(entry)).filter(Boolean));
  if (focused) (node.querySelector("button") ?? $("text")).focus({preventScroll: true});
  shown.set(id, {entry, node, unseen: [0, 1]});
  if (entry.status !== before?.entry.status && entry.status !== "seen") $("spoken").textContent = statusOf(entry) ?? "A reply has arrived.";
  for (const [id, {entry, node}] of shown) {
    if (shown.size <= mostShown) break;
    if (entry.status !== "queued" && entry.status !== "new" && shown.delete(id)) node.remove();
  }
}

const words = text => text && Object.assign(element("p", "words", text), {dir: "auto"});
const fileRow = ({name, size}, ...more) => element("li", "", element("bdi", "", plainName(name) || "A file"), element("span", "soft", showSize(size)), ...more);
const meter = () => element("label", "meter soft", element("span", ""), element("progress", ""));

function letterParts(letter) {
  // Numbers serve only to name a loss, and may skip. A codename keeps none, and is told counts when it returns.
  const needsNumbers = !state.codename || ["lost", "unchecked"].includes(letter.status);
  const queued = letter.status === "queued", numbered = (thing, number) => needsNumbers && number && element("span", "soft", `${thing} ${number}`);
  const forAll = !letter.readers || String(letter.readers) === String(state.reporters);
  const readers = !letter.warning && (letter.for ?? (forAll ? state.reporters.length > 1 && "all the reporters" : list(letter.readers)));
  return [
    element("h2", "row", element("span", "", readers ? `You, to ${readers}` : "You"), numbered("message", letter.message)),
    words(letter.text),
    letter.files && element("ul", "files", ...letter.files.map(file => fileRow(file, numbered("file", file.number)))),
    queued && meter(),
    element("p", "status", statusOf(letter)),
    letter.warning && element("p", "note warning", letter.warning),
    queued && button("Stop sending", () => tell("DELETE", "letters/" + letter.letter), "quiet"),
    !queued && (letter.status !== "saved" || letter.warning) && button("Write it again", () => rewrite(letter)),
  ];
}

function replyParts(reply) {
  const [file] = reply.files ?? [], toFetch = file && !file.path && !reply.withdrawn;
  const sealed = state.reporters.length > 0, soft = text => element("p", "soft", text);
  const written = reply.written && new Date(reply.written).toLocaleString(undefined, {dateStyle: "medium", timeStyle: "short"});
  const heading = reply.from ? `From ${reply.from}` : !sealed ? "From the newsroom" : reply.withdrawn ? "A deleted reply" : "Sender not confirmed";
  return [
    element("h2", "row", element("span", "", heading), written && element("span", "soft", written)),
    reply.doubtful && soft("This reply was perhaps shown before."),
    words(reply.text),
    reply.rejected && soft(`For your safety this reply is not shown, since ${reply.rejected}.` +
      (state.codename ? " If you have read it before, the newsroom has since withdrawn its writer’s key, so ask for it again." : "")),
    reply.withdrawn && !file?.path && soft("The newsroom has deleted this reply."),
    file && (!reply.withdrawn || file.path && file.name) && element("ul", "files", fileRow(file)),
    file?.path && soft(`It is on this computer, as ${file.path}`),
    toFetch && soft(`${sealed && !reply.from ? "Its name and sender show once it is saved. " : ""}` +
      (state.codename ? "A saved file stays on this computer, and in your browser’s list of downloads." : "No passphrase protects a saved file.")),
    toFetch && meter(),
    toFetch && (state.codename
      ? button("Save this file on this computer", () => want(reply))
      : button("Save the replies’ files on this computer", () => tell("POST", "fetch"))),
  ];
}

const wanted = new Set(); // the replies whose files a codename has asked for, of which the first is on its way

// want fetches one file at a time, since a browser opens only a few connections.
async function want({reply}) {
  const idle = !wanted.size;
  wanted.add(reply);
  showProgress();
  for (const next of idle ? wanted : []) {
    await download(next);
    wanted.delete(next);
    showProgress();
  }
}

// download leaves the saving to the browser, since a program with a codename writes nothing.
async function download(reply) {
  shown.get(reply)?.node.querySelector(".error")?.remove();
  try {
    const file = await call("GET", `replies/${reply}/file`, undefined, true);
    const href = URL.createObjectURL(file.slice(0, file.size, "application/octet-stream"));
    Object.assign(element("a", ""), {href, download: plainName(file.name) || "file"}).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
  } catch (error) {
    shown.get(reply)?.node.append(Object.assign(element("p", "error", error.message), {role: "alert"}));
  }
}

function fetchOf({reply}) {
  if (!state.codename) return state.fetching && (state.download ?? {});
  const [first] = wanted;
  return wanted.has(reply) && (reply === first && state.download || {});
}

function showProgress() {
  for (const {entry, node} of shown.values()) {
    const meter = node.querySelector(".meter");
    if (!meter) continue;
    const moving = entry.letter ? state.upload?.letter === entry.letter && state.upload : fetchOf(entry);
    meter.hidden = !moving;
    if (!moving) continue;
    const {name, done, size} = moving, what = entry.letter ? plainName(name) : "Fetching files";
    meter.firstChild.textContent = size ? `${what}: ${showSize(done)} of ${showSize(size)}` : what;
    meter.lastChild.value = size ? done / size : 0;
  }
}

// An item's unseen is the part of its height, from 0 to 1, that has yet to be on screen.
const isUnread = ({entry, unseen: [from, to]}) => entry.status === "new" && from < to;

// acknowledgeReplies lets the newsroom delete them, so it waits until every line of one has been on screen.
function acknowledgeReplies() {
  const fresh = [...shown.values()].filter(item => item.entry.status === "new");
  const view = visualViewport, covered = 60; // by the sign of an unread reply
  for (const item of document.hidden || $("confirm").open ? [] : fresh) {
    const {top, height, left, right} = item.node.getBoundingClientRect(), [from, to] = item.unseen;
    const first = (view.offsetTop - top) / height, last = first + (view.height - covered) / height;
    if (item.sought || left >= view.offsetLeft && right <= view.offsetLeft + view.width) { // a zoomed view may hold only its margin
      item.unseen = [first <= from ? Math.max(from, last) : from, last >= to ? Math.min(to, first) : to];
    }
    if (isUnread(item) || item.acknowledged) continue;
    item.acknowledged = true;
    call("POST", `replies/${item.entry.reply}/seen`).catch(() => item.acknowledged = false);
  }
  $("unread").hidden = !fresh.some(isUnread);
  Object.assign($("unread").style, {left: `${view.offsetLeft + view.width / 2}px`, top: `${view.offsetTop + view.height}px`});
}

function showUnread() {
  const item = [...shown.values()].find(isUnread);
  item.sought = true;
  item.node.style.scrollMarginTop = `${visualViewport.height / 10 - item.unseen[0] * item.node.offsetHeight}px`;
  item.node.scrollIntoView({block: "start", inline: "start"});
  acknowledgeReplies();
}

// Writing

let files = [], key = crypto.randomUUID(); // which stays until the letter is queued, so that to press Send again doubles nothing
let unloading = false; // a reload has begun, which breaks off any request
let doubtful = false; // Send was pressed for the draft, and the program has not said that it has queued it

// digestOf is a first reading of a file, as digest.go describes. A browser's upload does not notice that a file changes under it.
async function digestOf(file, onRead) {
  const piece = 4 << 20;
  let chain = new ArrayBuffer(32);
  for (let at = 0; at < file.size; at += piece) {
    const next = new Blob([chain, file.slice(at, at + piece)]), content = await next.arrayBuffer().catch(() => null);
    if (content?.byteLength !== next.size) {
      throw new Error(`Nothing was sent, since ${plainName(file.name)} has moved or changed since you added it. Wait until nothing is writing to it, and add it again.`);
    }
    chain = await crypto.subtle.digest("SHA-256", content);
    onRead(content.byteLength - chain.byteLength);
  }
  return [...new Uint8Array(chain)].map(byte => byte.toString(16).padStart(2, "0")).join("");
}

function setFiles(chosen) {
  files = chosen;
  $("files").replaceChildren(...files.map(file => {
    const remove = button("Remove", () => {
      setFiles(files.filter(other => other !== file));
      $("drop").focus();
    }, "quiet");
    remove.ariaLabel = "Remove " + plainName(file.name);
    return fileRow(file, remove);
  }));
  $("authors").className = files.length ? "note warning" : "soft";
}

function addFiles(added) {
  setFiles([...files, ...added]);
  $("spoken").textContent = `${count(files.length, "file")} to send.`;
}

function rewrite(letter) {
  if ($("draft").disabled) return;
  $("text").value = [$("text").value, letter.text].filter(Boolean).join("\n\n");
  if (letter.for) $("for").value = state.reporters.find(name => name.toLowerCase() === letter.for.toLowerCase());
  else $("for").selectedIndex = 0;
  showReaders();
  complain($("compose"), letter.files ? "Add its files again before you send it." : "");
  $("text").focus();
}

const wellFormed = text => text.replace(/\p{Surrogate}/gu, "\ufffd"); // half a character has no UTF-8
const complain = (form, text) => form.querySelector(".error").textContent = text;

// onSubmit runs one submission of a form at a time, and shows why it has failed.
function onSubmit(form, submit) {
  form.onsubmit = async event => {
    event.preventDefault();
    if (form.ariaBusy === "true") return;
    complain(form, "");
    form.ariaBusy = "true";
    await submit().catch(error => complain(form, error.message));
    form.ariaBusy = "false";
  };
}

// setBusy takes the name of the attempt that is under way, or false.
function setBusy(attempt) {
  const busy = !!attempt;
  if (!unloading) history.replaceState(busy ? {attempt} : null, "");
  $("draft").disabled = $("send").hidden = busy;
  $("preparing").hidden = !busy;
  $(busy ? "preparing" : "text").focus();
}

function onStop(stop) {
  $("abort").onclick = () => {
    doubtful = false; // the user no longer wants it sent
    stop();
  };
}

async function formOf(text) {
  const chosen = files, letter = {key, text, for: $("for").value, files: files.map(file => file.name), digests: []};
  const total = files.reduce((sum, file) => sum + file.size, 0);
  let stopped = false;
  onStop(() => stopped = true);
  $("prepared").value = 0;
  for (const file of chosen) {
    letter.digests.push(await digestOf(file, bytes => {
      if (stopped) throw new Error("Stopped.");
      $("prepared").value += bytes / total / 2;
    }));
  }
  const form = new FormData();
  form.append("letter", JSON.stringify(letter));
  for (const file of chosen) form.append("file", file, "file");
  return form;
}

onSubmit($("compose"), async () => {
  const text = wellFormed($("text").value);
  if (!text.trim() && !files.length) throw new Error("Write a message or add a file first.");
  if (state.codename && files.reduce((sum, file) => sum + file.size, 0) > mostInMemory) {
    throw new Error(`With a codename, files stay in memory, so send at most ${showSize(mostInMemory)} at a time.`);
  }
  if (undecided()) {
    $("for").focus();
    throw new Error("Choose who it is for first.");
  }
  const attempt = crypto.randomUUID();
  doubtful = true;
  setBusy(attempt);
  const form = await formOf(text).catch(error => {
    setBusy(false);
    throw error;
  });
  const queueing = call("POST", "letters?wait=false&attempt=" + attempt, form);
  onStop(queueing.abort);
  // A request that has broken off may have queued its letter all the same, which only the program knows.
  let failure;
  const letter = await queueing.catch(error => {
    if (error.code && error.code !== "stopped") throw error;
    if (unloading) return new Promise(() => {}); // the next page asks what has become of it
    failure = error;
    return call("DELETE", "attempts/" + attempt).catch(() => {
      throw new Error("Lanternpost may have taken this message, and may still send it.");
    });
  }).finally(() => setBusy(false));
  if (!letter.letter) throw failure;
  doubtful = false;
  if (state.phase !== "open") return;
  if (!shown.has(letter.letter)) showEntry(letter);
  showProgress();
  if (failure && letter.status !== "saved") throw new Error(statuses[letter.status]);
  key = crypto.randomUUID();
  dropDraft();
  shown.get(letter.letter).node.querySelector(".status").scrollIntoView({block: "center"});
});

// Beginning and returning

onSubmit($("invite"), async () => {
  const [file] = $("invitation-file").files;
  const text = file ? await file.slice(0, 4 << 20).text().finally(() => $("invitation-file").value = "") : $("invitation").value;
  await call("POST", "invitation", {text: wellFormed(text).replaceAll("\0", "")}); // UTF-16 has those
});

let reciting; // "begin" or "return"

// showCodenameStep keeps the words in the page only while they are on show.
function showCodenameStep(step, words = []) {
  $("seven").replaceChildren(...words.map(word => element("li", "", word)));
  $("drawn").hidden = step !== "drawn";
  $("recite").reset();
  complain($("recite"), "");
  $("recite").hidden = !(reciting = step !== "drawn" && step);
  $("ask-words").textContent = step === "begin" ? "Type the seven words, to be sure that you have them" : "Your seven words";
  $("draw-words").textContent = step === "begin" ? "Show the words again" : "Get a codename";
  if (step) (reciting ? $("words") : $("drawn").firstElementChild).focus();
}

function showChecking() {
  const asking = $("recite").ariaBusy === "true" && reciting === "return";
  setText($("checking"), asking ? waits[state.awaits] ?? "Asking the newsroom’s inbox…" : "");
}

$("draw-words").onclick = () => call("POST", "codename").then(({words}) => showCodenameStep("drawn", words), () => {}); // the state shows why it has failed
$("learnt").onclick = () => showCodenameStep("begin");
$("have-words").onclick = () => showCodenameStep("return");
$("words").onkeydown = event => {
  if (event.key !== "Enter" || event.isComposing) return;
  event.preventDefault();
  $("recite").requestSubmit();
};
onSubmit($("recite"), () => {
  showChecking();
  return call("POST", "codename/" + reciting, {words: wellFormed($("words").value)}).finally(() => setText($("checking"), ""));
});
onSubmit($("reinvite"), () => call("DELETE", "invitation"));
$("browse").onclick = () => $("invitation-file").click();
$("invitation-file").onchange = () => $("invite").requestSubmit();

onSubmit($("resume"), () => call("POST", "open", {}).catch(error => {
  if (error.code !== "wrong_passphrase") throw error; // or else the next phase asks for it
}));

let warnedOf; // a passphrase that may be a codename
onSubmit($("begin"), async () => {
  if ($("chosen").value.match(/\p{L}+/gu)?.length === 7 && warnedOf !== $("chosen").value) {
    warnedOf = $("chosen").value;
    throw new Error("If these words are your codename, choose “I have a codename” above. To begin a new conversation with them as its passphrase, press Continue again.");
  }
  if ($("chosen").value !== $("repeated").value) throw new Error("The two passphrases are not the same. Please type them again.");
  await call("POST", "open", {passphrase: $("chosen").value});
  warnedOf = undefined;
});
onSubmit($("unlock"), () => call("POST", "open", {passphrase: $("passphrase").value}).finally(() => $("unlock").reset()));
onSubmit($("erase"), async () => {
  dropDraft();
  if (state.phase === "stopped") {
    forgetToken();
    throw new Error(state.codename ? "This page is now empty, but Lanternpost does not answer. If it is still running, stop it in its window." : "This page is now empty, but Lanternpost does not answer. If the conversation is still on this computer, start Lanternpost again to erase it.");
  }
  show(await call("POST", "forget"));
});

$("for").onchange = showReaders;
$("drop").onclick = () => $("picker").click();
$("picker").onchange = () => {
  addFiles($("picker").files);
  $("picker").value = "";
};
$("understood").onclick = () => tell("POST", `losses/${state.loss.id}/seen`).then(() => $("text").focus());
$("accept").onclick = () => tell("POST", "overdue/accept").then(() => $("text").focus());
$("forget").onclick = () => $("confirm").showModal();
$("keep").onclick = () => $("confirm").close();
$("reconnect").onclick = follow;

// The whole window takes files, since the browser would open one that misses, and put it in its history.
for (const type of ["dragover", "dragleave", "drop"]) {
  addEventListener(type, event => {
    if (!event.dataTransfer.types.includes("Files")) return;
    event.preventDefault();
    $("drop").classList.toggle("over", type === "dragover");
    if (type === "drop" && state.phase === "invitation") {
      $("invitation-file").files = event.dataTransfer.files;
      $("invite").requestSubmit();
    }
    if (type !== "drop" || state.phase !== "open" || $("draft").disabled) return;
    const hasFolder = [...event.dataTransfer.items].some(item => item.webkitGetAsEntry()?.isDirectory);
    complain($("compose"), hasFolder ? "A folder cannot be sent. Open it, and add the files that are in it." : "");
    if (!hasFolder) addFiles(event.dataTransfer.files);
  });
}
addEventListener("beforeunload", event => {
  if ($("text").value || files.length) event.preventDefault(); // a draft is kept nowhere
});
addEventListener("pagehide", () => unloading = true);
addEventListener("pageshow", () => unloading = false);
document.addEventListener("visibilitychange", acknowledgeReplies);
for (const type of ["scroll", "resize"]) {
  for (const view of [window, visualViewport]) view.addEventListener(type, acknowledgeReplies);
}
new ResizeObserver(acknowledgeReplies).observe(document.body);
$("confirm").onclose = acknowledgeReplies;
$("unread").onclick = showUnread;
follow();
