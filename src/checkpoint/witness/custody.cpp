#include "checkpoint/witness/custody.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>
#include <utility>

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
  present_ = former_ = {};
  is_lost_ = false;
  key_ = inquiry.stored ? inquiry.stored->key : options_.id != 0 ? options_.id : key_;
  {
    Patience patience(communicator_, observer_);
    if (std::string refusal = find_records(inquiry, patience); !refusal.empty()) return refusal;
  }
  own_claims_ = inquiry.claims;
  for (Source* source : {&present_, &former_}) {
    if (!source->seen.speaks()) continue;
    if (inquiry.claims.empty()) {
      if (std::string refusal = refusal_by_live_run(*source, inquiry); !refusal.empty()) return refusal;
      own_claims_.push_back(source->seen.record.value().claim);
    }
    if (!is_own(source->seen.record.value())) return describe_takeover(source->seen.record.value());
  }
  return {};
}

std::string Custody::find_records(const Inquiry& inquiry, Patience& patience) {
  const std::string stored = inquiry.stored.value_or(WitnessName()).address;
  std::string address = normal_address(options_.witness.address);
  const bool may_move = inquiry.accepts_new_witness || (!address.empty() && address != stored);
  if (!stored.empty() && may_move) {
    WitnessLine& line = line_to(stored);
    former_ = {&line, inquiry.accepts_new_witness ? line.glance(patience) : line.read(patience)};
  }
  if (address.empty() && (!may_move || former_.seen.record)) address = stored;
  if (address == stored) former_ = {};
  // A crash may have come before any file named the witness, or all disks may be older than it.
  if (address.empty() && inquiry.has_several_disks && key_ != 0) {
    for (const std::string& folder : candidates()) {
      if (address.empty() && line_to(folder).glance(patience).version) address = folder;
    }
  }
  if (!address.empty()) {
    WitnessLine& line = line_to(address);
    const bool must_exist = address == stored && !inquiry.claims.empty() && !inquiry.accepts_new_witness;
    present_ = {&line, line.read(patience, must_exist)};
  }

  if (present_.seen.speaks() || former_.seen.speaks()) return {};
  for (const Source* source : {&present_, &former_}) {
    if (const auto& record = source->seen.record; record && record->moved_to != address) {
      return fmt::format("the run has moved its witness from {} to {}; give that as --witness",
                         source->line->address(), record->moved_to);
    }
  }
  is_lost_ = (!stored.empty() || present_.seen.version) && !inquiry.accepts_new_witness;
  return {};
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

void Custody::choose(const std::string& address) { present_ = {&line_to(address)}; }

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

std::string Custody::claim(WitnessRecord record, const Objection& objection) {
  record.key = key_;
  own_claims_.push_back(record.claim);
  for (const WitnessRecord& each : records()) {
    if (std::string refusal = objection(each.saved); !refusal.empty()) return refusal;
  }
  if (former_.seen.speaks()) record.saved = former_.seen.record.value().saved;
  std::string refusal = take(present_, record, objection);
  if (!refusal.empty() || !former_.seen.speaks()) return refusal;

  // The new record is there before the old one points to it. The old one may have named a further save since.
  record.moved_to = present_.line->address();
  refusal = take(former_, record, objection);
  record.moved_to.clear();
  return refusal.empty() ? take(present_, record, objection) : refusal;
}

/// A swap fails if a renewal or a late save has come between, so each attempt judges the record anew.
std::string Custody::take(Source& source, WitnessRecord& record, const Objection& objection) {
  for (Patience patience(communicator_, observer_);;) {
    if (source.seen.speaks()) {
      const WitnessRecord& found = source.seen.record.value();
      if (!is_own(found)) return describe_takeover(found);
      if (std::string refusal = objection(found.saved); !refusal.empty()) return refusal;
      if (std::tie(found.saved.epoch, found.saved.step) >= std::tie(record.saved.epoch, record.saved.step))
        record.saved = found.saved;
    }
    if (source.line->claim(patience, source.seen, record)) return {};
    const Testimony before =
        std::exchange(source.seen, source.line->read(patience, source.seen.version.has_value()));
    // Nothing tells who has written a record that is damaged, and one that has moved is another's.
    const auto& found = source.seen.record;
    if (source.seen.version == before.version || (found && is_own(*found))) continue;
    return found ? describe_takeover(*found)
                 : "the run's record in " + source.line->address() + " is damaged";
  }
}

void Custody::name_save(Epoch epoch, Step step, std::optional<Digest> history, bool has_ended) {
  Patience patience(communicator_, observer_);
  present_.line->name_save(patience, epoch, step, history, has_ended);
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
