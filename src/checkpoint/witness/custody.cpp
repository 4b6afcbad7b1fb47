#include "checkpoint/witness/custody.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace spikemux::checkpoint {
namespace {

/// Longer than two renewals, since one may fail.
constexpr Duration watch_for_life = 2 * renewal_period + std::chrono::seconds(2);

std::string normal_address(const std::string& address) {
  if (address.empty() || !is_folder_address(address)) return address;
  const Path path = std::filesystem::absolute(address).lexically_normal();
  return (path.has_filename() ? path : path.parent_path()).string();
}

}  // namespace

std::string Custody::inquire(const Inquiry& inquiry) {
  key_ = inquiry.stored ? inquiry.stored->key : options_.id != 0 ? options_.id : key_;
  find_records(inquiry);
  own_claims_ = inquiry.claims;
  for (Source* source : {&present_, &former_}) {
    if (!source->seen.speaks()) continue;
    const WitnessRecord& record = source->seen.record.value();
    if (is_own(record)) continue;
    if (!inquiry.is_start) {
      return fmt::format(
          "the run has gone on without these processes, in {}, and is saved up to step {} there",
          record.place, record.saved.step);
    }
    if (std::string refusal = refusal_by_live_run(*source, inquiry); !refusal.empty()) return refusal;
    own_claims_.push_back(record.claim);
  }
  return {};
}

void Custody::find_records(const Inquiry& inquiry) {
  Patience patience(communicator_, observer_);
  const std::string given = normal_address(options_.witness.address);
  const auto glance = [&](WitnessLine& line) { return line.glance(patience); };
  const auto read = [&](WitnessLine& line) {
    const bool has_had_it = inquiry.stored && !inquiry.is_start && (given.empty() || given == line.address());
    return line.read(patience, has_had_it && !inquiry.accepts_new_witness);
  };

  Source last;  // where the run has had its witness
  if (inquiry.stored) {
    last = inquiry.accepts_new_witness ? follow(inquiry.stored->address, glance)
                                       : follow(inquiry.stored->address, read);
  } else if (!given.empty()) {
    last = follow(given, read);
  }
  // A crash may have come before any file named the witness, or all disks may be older than it.
  const bool may_choose = given.empty() && (!inquiry.stored || inquiry.accepts_new_witness);
  if (may_choose && inquiry.has_several_disks && key_ != 0) {
    for (const std::string& folder : candidates()) {
      if (!last.seen.speaks() && line_to(folder).glance(patience).version) last = follow(folder, glance);
    }
  }

  const bool is_expected =
      inquiry.stored || last.seen.version || (last.line != nullptr && last.line->address() != given);
  present_ = former_ = {};
  if (given.empty()) {
    if (last.seen.speaks()) present_ = last;
  } else {
    present_ = {&line_to(given), read(line_to(given))};
    if (last.seen.speaks() && last.line != present_.line) former_ = last;
  }
  const bool is_lost = is_expected && records().empty() && !inquiry.accepts_new_witness;
  lost_ = is_lost ? last.line->address() : "";
}

/// To where the record has moved.
Custody::Source Custody::follow(std::string address, const std::function<Testimony(WitnessLine&)>& read) {
  for (std::set<std::string> visited;;) {
    WitnessLine& line = line_to(address);
    Source source{&line, read(line)};
    if (!source.seen.record || source.seen.speaks() || !visited.insert(address).second) return source;
    address = source.seen.record->moved_to;
  }
}

/// A run needs all its members, so it cannot be live elsewhere if one of them is here.
std::string Custody::refusal_by_live_run(Source& source, const Inquiry& inquiry) {
  const WitnessRecord found = source.seen.record.value();
  const auto is_here = [&](Digest member) { return std::ranges::binary_search(inquiry.members, member); };
  if (found.has_ended || std::ranges::any_of(found.members, is_here)) return {};
  Scheduler& scheduler = communicator_.scheduler();
  for (const TimePoint end = scheduler.now() + watch_for_life; scheduler.now() < end;) {
    scheduler.sleep(std::chrono::milliseconds(250));
    Patience patience(communicator_, observer_);
    patience.go_on({});
    if (source.line->read(patience, true).version != source.seen.version) {
      return fmt::format("the run is still going on in {}; stop it there first, or try this copy with branch",
                         found.place);
    }
  }
  return {};
}

void Custody::choose(const std::string& address) {
  Patience patience(communicator_, observer_);
  present_ = {&line_to(address), line_to(address).read(patience)};
}

std::vector<WitnessRecord> Custody::records() const {
  std::vector<WitnessRecord> records;
  for (const Source* source : {&present_, &former_}) {
    if (source->seen.speaks()) records.push_back(source->seen.record.value());
  }
  return records;
}

std::vector<std::string> Custody::candidates() const {
  std::vector<std::string> folders;
  for (const Path& candidate : options_.witness.candidates) {
    const std::string folder = normal_address(candidate.string());
    if (!folder.empty() && std::ranges::count(folders, folder) == 0) folders.push_back(folder);
  }
  return folders;
}

bool Custody::claim(WitnessRecord record, const Judge& judge) {
  record.key = key_;
  own_claims_.push_back(record.claim);
  if (!former_.seen.speaks()) return take(present_, record, judge);

  // The new record is there before the old one points to it. The old one may name a further save until then.
  record.saved = former_.seen.record.value().saved;
  if (!take(present_, record, judge)) return false;
  record.moved_to = present_.line->address();
  if (!take(former_, record, judge)) return false;
  record.moved_to.clear();
  return take(present_, record, judge);
}

/// A swap fails if a renewal or a late save has come between, so each attempt judges the record anew.
bool Custody::take(Source& source, WitnessRecord& record, const Judge& judge) {
  for (Patience patience(communicator_, observer_);;) {
    if (source.seen.speaks()) {
      const WitnessRecord& found = source.seen.record.value();
      if (!is_own(found) || !judge(found.saved)) return false;
      if (found.saved.order() >= record.saved.order()) record.saved = found.saved;
    }
    if (std::optional<std::string> version = source.line->claim(patience, source.seen.version, record)) {
      source.seen = {std::move(version), record};
      return true;
    }
    const std::optional<std::string> before = source.seen.version;
    source.seen = source.line->read(patience, before.has_value());
    // Nothing tells who has written a record that is damaged.
    if (source.seen.version != before && !(source.seen.record && is_own(*source.seen.record))) return false;
  }
}

bool Custody::name_save(Epoch epoch, Step step, std::optional<Digest> history, bool has_ended) {
  Patience patience(communicator_, observer_);
  return present_.line->name_save(patience, epoch, step, history, has_ended);
}

bool Custody::is_own(const WitnessRecord& record) const {
  return std::ranges::count(own_claims_, record.claim) > 0;
}

WitnessLine& Custody::line_to(const std::string& address) {
  Scheduler& scheduler = communicator_.scheduler();
  while (key_ == 0) key_ = scheduler.random();
  if (const auto found = lines_.find({address, key_}); found != lines_.end()) return found->second;
  const auto& open = options_.witness.open;
  if (!open && !is_folder_address(address))
    throw InputError(fmt::format("this program cannot reach the witness {}", address));
  return lines_
      .try_emplace({address, key_}, scheduler, WitnessName{address, key_},
                   open ? open(address, key_) : open_folder_witness(address, key_))
      .first->second;
}

}  // namespace spikemux::checkpoint
