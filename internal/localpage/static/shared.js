// All that anyone wrote goes into the page as text nodes. The Content-Security-Policy lets no string become markup.
export const $ = id => document.getElementById(id);

export function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), {className});
  made.append(...children.filter(Boolean));
  return made;
}

export const button = (label, onclick, className = "") => Object.assign(element("button", className, label), {type: "button", onclick});

// setText leaves the same words alone, so that a screen reader does not repeat them.
export function setText(node, text) {
  if (node.textContent !== text) node.textContent = text;
}

export const sentence = text => text[0].toUpperCase() + text.slice(1) + ".";
export const count = (n, thing) => `${n} ${thing}${n === 1 ? "" : "s"}`;
// plainName keeps a file from disguising its ending.
export const plainName = name => name.replace(/[\p{Cc}\p{Bidi_Control}]/gu, "\ufffd");

export function showSize(bytes) {
  if (bytes < 1000) return count(bytes, "byte");
  const power = Math.min(Math.floor(Math.log10(bytes) / 3), 3);
  return `${+(bytes / 1000 ** power).toFixed(1)} ${["kB", "MB", "GB"][power - 1]}`;
}

// withStorage keeps the token, and nothing else, for a reload. A browser that allows no storage only loses that.
function withStorage(use) {
  try {
    return use(sessionStorage);
  } catch {
    return null;
  }
}

let token;

export const pause = wait => new Promise(resolve => setTimeout(resolve, wait));

// Only this program's own pages can hear each other.
const tabs = new BroadcastChannel("tabs");

// signIn buys the token with the link's ticket, takes the one from before a reload, or asks the open tabs for theirs.
// It answers other tabs while isLive says that the port is still the program's.
export async function signIn(isLive) {
  const ticket = location.hash.slice(1);
  token ??= withStorage(storage => storage.getItem("token"));
  tabs.onmessage = ({data}) => data ? token ??= data : token && isLive() && tabs.postMessage(token);
  if (ticket) {
    history.replaceState(null, "", "/");
    ({token} = await ask("POST", "token", undefined, {header: ["Ticket", ticket]}).catch(() => ({token})));
  }
  if (!token) tabs.postMessage("");
  for (let i = 0; i < 20 && !token; i++) await pause(100);
  if (token) withStorage(storage => storage.setItem("token", token));
}

export const forgetToken = () => withStorage(storage => storage.clear());

// ask uses XMLHttpRequest, which alone tells how far an upload has got. It streams files from the disk.
export function ask(method, path, body, {refusals = {}, onprogress, asFile, header = ["Authorization", "Bearer " + token]} = {}) {
  const request = new XMLHttpRequest(), isUpload = body instanceof FormData || body instanceof Blob;
  const answer = new Promise((resolve, reject) => {
    const fail = (words, code) => reject(Object.assign(new Error(words), {code}));
    request.open(method, "/api/" + path);
    request.responseType = asFile ? "blob" : "json";
    request.onerror = () => fail("That did not work. Check that Lanternpost is running, and that no file has moved or changed since you added it.");
    request.onabort = () => fail("Stopped.", "stopped");
    request.onload = async () => {
      if (asFile && request.status < 300) return resolve(new File([request.response], decodeURIComponent(request.getResponseHeader("File-Name"))));
      const response = asFile ? await new Response(request.response).json().catch(() => null) : request.response;
      const {code, error = "the answer makes no sense"} = response ?? {};
      if (request.status < 300 && response) resolve(response);
      else fail(refusals[code] ?? sentence(error), code);
    };
    if (isUpload) request.upload.onprogress = onprogress;
    request.setRequestHeader(...header);
    request.send(isUpload ? body : JSON.stringify(body));
  });
  return Object.assign(answer, {abort: () => request.abort()});
}

// A click can move the buttons, so the rest of a double click counts only on the button where it began.
let clicked;
addEventListener("click", event => {
  const target = event.target.closest("button");
  if (event.detail <= 1) clicked = target;
  else if (target && target !== clicked) {
    event.preventDefault();
    event.stopPropagation();
  }
}, {capture: true});

addEventListener("hashchange", () => location.reload()); // a new link was pasted
