import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import mobile.*;

/** Uses every part of the bindings, against a service that echoes each message and file. */
public class App {
    interface Store extends ReplyHandler {
        default boolean hasReply(String id) { return false; }
    }

    interface Call { void run() throws Exception; }

    static void check(boolean holds, String what) {
        if (!holds) throw new AssertionError(what);
    }

    static Exception failure(Call call) {
        try {
            call.run();
        } catch (Exception e) {
            return e;
        }
        throw new AssertionError("the call did not fail");
    }

    /** Exits by itself, since the library's threads would keep the JVM alive. */
    public static void main(String[] args) {
        try {
            run(args);
            System.exit(0);
        } catch (Throwable failure) {
            failure.printStackTrace();
            System.exit(1);
        }
    }

    static void converse(Client client, Scope scope, Path dir, String inbox, Path photo) throws Exception {
        ConversationConfig config = new ConversationConfig();
        config.setPath(dir.resolve("conversation.toml").toString());
        config.setInbox(inbox);
        config.setPassphrase("five random words go here");
        check(!config.toString().contains("five"), "a config does not print its passphrase");
        AtomicLong receipts = new AtomicLong();
        ConversationListener listener = new ConversationListener() {
            public void onLoss(Loss loss, String words) throws Exception { throw new Exception(words); }
            public void onSaved(String letter, long message, long file) { receipts.incrementAndGet(); }
            public void onProgress(String letter, String name, long done, long size) {}
            public void onHoldup(String awaits, String problem) {}
        };
        Letter letter = new Letter("key", "hello".getBytes(UTF_8));
        letter.addFile("photo.jpg", photo.toString());
        Conversation first = new Conversation(client, config, listener);
        String id = first.queue(letter);
        check(first.cancel(scope, first.queue(new Letter("another key", "never".getBytes(UTF_8)))), "a letter is cancelled");
        first.close();

        Conversation talk = new Conversation(client, config, listener);
        StringBuilder seen = new StringBuilder();
        talk.outbox((queued, text, files, problem) -> seen.append(queued.equals(id)).append(files));
        talk.flush(scope);
        check(seen.toString().equals("true1") && receipts.get() == 2, "the outbox outlasts a close");
        ReceiveOptions options = new ReceiveOptions();
        options.setInto(dir.resolveSibling("files").toString());
        options.setFollow(true);
        check(failure(() -> talk.receive(scope, options, (Store) (reply, path) -> { throw new Exception("full"); })).getMessage().equals("full"), "a handler throws");
        Scope following = new Scope(60_000);
        failure(() -> talk.receive(following, options, (Store) (reply, path) -> {
            seen.append(path.isEmpty() ? new String(reply.getBody(), UTF_8) : Files.mismatch(Path.of(path), photo));
            if (!path.isEmpty()) following.cancel();
        }));
        check(seen.toString().equals("true1hello-1"), "both replies come, not " + seen);
        StringBuilder chosen = new StringBuilder();
        ReceiveOptions all = new ReceiveOptions();
        all.setAll(true);
        talk.receive(scope, all, (Store) (reply, path) -> chosen.append(reply.getFile() == null ? "" : reply.getID()));
        check(Files.mismatch(Path.of(talk.download(scope, chosen.toString(), dir.resolveSibling("chosen").toString())), photo) == -1, "a chosen file is fetched");
        config.setPassphrase("another");
        check(Mobile.cause(failure(() -> new Conversation(client, config, listener))).equals(Mobile.CauseWrongPassphrase), "it is locked");
        talk.forget();
        check(dir.toFile().list().length == 0, "nothing is left of the conversation");
    }

    static void run(String[] args) throws Exception {
        for (Class<?> type : new Class<?>[] {Client.class, Stream.class, Delivery.class, Scope.class, Conversation.class, Letter.class}) {
            check(failure(type::getConstructor) instanceof NoSuchMethodException, type + " has an empty constructor");
        }
        check(!Mobile.cause(failure(() -> new Stream(null, "no address"))).isEmpty(), "a constructor's exception has a cause");
        Path home = Path.of(args[2]), stateDir = home.resolve("state");
        Config config = new Config();
        config.setNetworkFile(args[0]);
        config.setStateDir(stateDir.toString());
        Client client = Mobile.start(config);
        Scope scope = new Scope(60_000);

        Stream stream = client.openStream(args[1]);
        CountDownLatch heard = new CountDownLatch(1), connected = new CountDownLatch(1);
        client.watch(scope, status -> { if (status.getState().equals("ready")) heard.countDown(); });
        String text = "caf\u00e9 \ud83c\udfee";
        stream.sendKeyed(scope, "text-1", text.getBytes(UTF_8)).awaitReceipt(scope);
        heard.await();

        Exception tooLarge = failure(() -> stream.send(null, new byte[(int) Mobile.MaxMessageSize + 1]));
        check(Mobile.refused(tooLarge) && Mobile.cause(tooLarge).equals(Mobile.CauseTooLarge), "a refusal keeps its cause");
        check(Mobile.cause(new Exception("the app's own")).equals(Mobile.CauseOther), "a foreign exception");
        client.sleep();
        client.wake();
        client.networkChanged();

        Reply echo = stream.receive(scope);
        check(new String(echo.getBody(), UTF_8).equals(text) && echo.getFile() == null, "the text comes back");
        check(echo.getID().length() == 32, "a reply has an ID");
        stream.keep(echo);
        check(Mobile.cause(failure(() -> stream.receive(new Scope(50)))).equals(Mobile.CauseTimeout), "a timeout");

        byte[] photo = new byte[300_000];
        new Random(1).nextBytes(photo);
        AtomicLong sent = new AtomicLong();
        long number = stream.attach(scope, "photo.jpg", new Content() {
            public long size() { return photo.length; }
            public byte[] read(long offset, long length) {
                return Arrays.copyOfRange(photo, (int) offset, (int) Math.min(offset + length, photo.length));
            }
        }, "upload-1", sent::set);
        check(number == 1 && sent.get() == photo.length, "progress reaches the end");
        Path copy = home.resolve("copy");
        stream.download(scope, stream.receive(scope).getFile(), copy.toString(), null);
        check(Arrays.equals(Files.readAllBytes(copy), photo), "the file comes back");
        stream.attachFile(scope, "again.jpg", copy.toString(), "", null);
        check(stream.receive(scope).getFile().getSize() == photo.length, "a file goes by its path");
        stream.flush(scope);
        check(stream.waiting(scope) == 0, "no reply is left");
        converse(client, scope, home.resolve("talk"), args[1], copy);

        scope.cancel();
        check(Mobile.cause(failure(() -> stream.receive(scope))).equals(Mobile.CauseCancelled), "a cancelled call");
        client.close();
        Mobile.eraseState(stateDir.toString());
        check(stateDir.toFile().list().length == 0, "nothing is left");
    }
}
