package android.content;

/** The Java bindings name this class of Android's, and do nothing with it here. */
public class Context {}
