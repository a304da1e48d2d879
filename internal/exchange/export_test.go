package exchange

// FewestInParallel lets a test choose whether steps are shared among workers.
var FewestInParallel = &fewestInParallel
