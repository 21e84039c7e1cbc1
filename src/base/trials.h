#pragma once

// A switch for each design on trial. As they stand, all are off. journal/placement.md names them.
namespace mixcast::trial {

inline double kAccess = 0;
inline double kAsktop = 0;
inline double kBest = 0;
inline double kBook = 0.78;
inline double kCalm = 0;
inline double kClimb = 2000;
inline double kCrowd = 50;
inline double kDeep = 0;
inline double kDue = 35;
inline double kEager = 5;
inline double kEarlyh = 0;
inline double kFar = 0;
inline double kFarh = 1.3;
inline double kHead = 1;
inline double kHeads = 12;
inline double kHome = 0;
inline double kHomeb = 0;
inline double kHomek = 4;
inline double kHomem = 999;
inline double kHomep = 1500;
inline double kHomer = 99;
inline double kHomew = 1;
inline double kHsup = 0;
inline double kHubook = 0.92;
inline double kJoin = 0;
inline double kKeysp = 1;
inline double kLeafw = 0;
inline double kLean = 0;
inline double kLoadp = 26;
inline double kMove = 800;
inline double kNeed = 1.42;
inline double kOdd = 0;
inline double kOffb = 10;
inline double kOffh = 12;
inline double kOheads = 12;
inline double kOout = 1.45;
inline double kOpp = 0;
inline double kOround = 4;
inline double kOturn = 0;
inline double kOutbid = 1.45;
inline double kPress = 0;
inline double kRecv = 11;
inline double kRelaym = 10;
inline double kRfull = 0;
inline double kRmode = 0;
inline double kRoots = 0;
inline double kRound = 4;
inline double kRun = 0;
inline double kSbbid = 90;
inline double kSbf = 0;
inline double kSbusy = 60;
inline double kSearch = 4000;
inline double kShare = 10;
inline double kSheld = 6;
inline double kShort = 0;
inline double kSnow = 0;
inline double kSpare = 0.055;
inline double kSpared = 0.3;
inline double kStill = 35;
inline double kStrong = 100;
inline double kSup = 0;
inline double kSwitch = 42;
inline double kTopb = 0;
inline double kToph = 1;
inline double kTopn = 0;
inline double kUbook = 0.92;
inline double kWorstm = 42;

}  // namespace mixcast::trial
