// The stories of the page's rules again, with those rules translated into a script.
process.env.RULES = "script";
await import("./page_stream_test.mjs");
await import("./page_recovery_test.mjs");
