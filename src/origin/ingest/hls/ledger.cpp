#include "origin/ingest/hls/ledger.h"

namespace mixcast::ingest::hls {
namespace {

constexpr std::uint8_t kFormat = 1;
constexpr std::size_t kMostBytes = 120 << 10;
constexpr std::size_t kMostBegun = 4;
constexpr std::uint64_t kLargestNumber = std::uint64_t{1} << 61;
constexpr std::uint64_t kLatestTime = std::uint64_t{1} << 56;

void write_account(Writer& out, const Account& account, Instant zero) {
  out.u8(account.lines.size());
  for (const Account::Line& line : account.lines) {
    out.u64(line.sequence + 1);
    out.u64(line.name);
    out.u64(line.content);
  }
  out.u8(account.run);
  out.u64(std::max(account.came_at - zero, Duration{}).count());
  out.u64(account.lowest);
  out.u32(account.window);
  out.u8(account.has_ended ? 1 : 0);
  out.u8(account.may_repeat ? 1 : 0);
}

std::int64_t read_below(Reader& in, std::uint64_t limit) {
  const std::uint64_t number = in.u64();
  if (number >= limit) in.reject();
  return static_cast<std::int64_t>(number % limit);
}

Account read_account(Reader& in, Instant zero) {
  Account account;
  account.lines.resize(in.u8());
  for (Account::Line& line : account.lines) line = {read_below(in, kLargestNumber) - 1, in.u64(), in.u64()};
  account.run = in.u8();
  account.came_at = zero + Duration{read_below(in, kLatestTime)};
  account.lowest = read_below(in, kLargestNumber);
  account.window = in.u32();
  account.has_ended = in.u8() != 0;
  account.may_repeat = in.u8() != 0;
  if (account.run == 0 || account.run > account.lines.size() || account.lines.size() > Account::kMostLines)
    in.reject();
  return account;
}

}  // namespace

Ledger Ledger::turned_to(const Lineup& lineup) const {
  Ledger turned{.site = site};
  for (const Track& track : lineup.tracks) {
    turned.pages.push_back(
        {digest_of(http::public_part(track.uri)),
         digest_of(fmt::format("{} {} {}", track.is_variant(), track.height, track.language))});
  }
  // An address may hold a session, and a packager that begins anew may give it to another variant.
  std::vector<Page> left = pages;
  for (const auto [by_address, by_kind] : {std::pair{true, true}, {true, false}, {false, true}}) {
    for (Page& page : turned.pages) {
      const auto found =
          std::ranges::find_if(left, [&, address = by_address, kind = by_kind](const Page& each) {
            return (!address || each.address == page.address) && (!kind || each.kind == page.kind);
          });
      if (page.account || found == left.end()) continue;
      std::tie(page.account, page.begun) = std::pair{found->account, found->begun};
      left.erase(found);
    }
  }
  return turned;
}

Bytes Ledger::encode(Instant zero) const {
  Bytes bytes(kMostBytes);
  Writer out{bytes};
  out.u8(kFormat);
  out.u8(is_ahead ? 1 : 0);
  out.u64(site);
  out.u8(pages.size());
  for (const Page& page : pages) {
    out.u64(page.address);
    out.u64(page.kind);
    out.u8(page.account ? 1 : 0);
    if (page.account) write_account(out, *page.account, zero);
    out.u8(std::min(page.begun.size(), kMostBegun));
    for (const Begun& begun : std::span{page.begun}.first(std::min(page.begun.size(), kMostBegun))) {
      out.u64(begun.content);
      out.u8(begun.last_dts.size());
      for (const auto& [pid, dts] : begun.last_dts) {
        out.u16(pid);
        out.u64(dts);
      }
    }
  }
  bytes.resize(out.size());
  return bytes;
}

std::optional<Ledger> Ledger::decode(ByteView bytes, Instant zero) {
  Reader in{bytes};
  if (in.u8() != kFormat) return std::nullopt;
  Ledger ledger;
  ledger.is_ahead = in.u8() != 0;
  ledger.site = in.u64();
  ledger.pages.resize(in.u8());
  for (Page& page : ledger.pages) {
    page = {in.u64(), in.u64()};
    if (in.u8() != 0) page.account = read_account(in, zero);
    page.begun.resize(in.u8());
    for (Begun& begun : page.begun) {
      begun.content = in.u64();
      for (int left = in.u8(); left > 0; --left) {
        const int pid = in.u16();
        begun.last_dts[pid] = read_below(in, kLatestTime);
      }
    }
  }
  return in.ok() && in.remaining() == 0 ? std::optional{ledger} : std::nullopt;
}

Bookkeeper::Bookkeeper(Ledger ledger) : ledger_(std::move(ledger)) {
  for (const Ledger::Page& page : ledger_.pages)
    books_.push_back({.inherited = page.begun, .resumes = page.account.has_value()});
}

Result<> Bookkeeper::pass(Instant now, std::size_t track, std::optional<Download> download, Account account,
                          Muxer& muxer) {
  Books& books = books_[track];
  if (!download) {
    has_changed_ = has_changed_ || books.held.empty();
    books.held.empty() ? void(ledger_.pages[track].account = std::move(account))
                       : void(books.held.back() = std::move(account));
    return {};
  }
  books.held.push_back(std::move(account));
  download->resumes = std::exchange(books.resumes, false);
  // They come first, and in their order. The same content later on is a slate's.
  const auto begun = std::ranges::find(books.inherited, download->content, &Begun::content);
  const bool is_begun = begun != books.inherited.end();
  if (is_begun) download->recorded = begun->last_dts;
  books.inherited.erase(books.inherited.begin(), is_begun ? begun + 1 : begun);
  return muxer.add(now, std::move(*download));
}

bool Bookkeeper::update(const Muxer& muxer) {
  for (std::size_t track = 0; track < books_.size(); ++track) {
    Books& books = books_[track];
    Ledger::Page& page = ledger_.pages[track];
    for (; books.held.size() > muxer.held(track); books.held.pop_front()) {
      page.account = std::move(books.held.front());
      has_changed_ = true;
    }
    std::vector<Begun> begun = muxer.begun(track);
    begun.insert(begun.end(), books.inherited.begin(), books.inherited.end());
    has_changed_ = std::exchange(page.begun, begun) != begun || has_changed_;
  }
  return std::exchange(has_changed_, false);
}

}  // namespace mixcast::ingest::hls
