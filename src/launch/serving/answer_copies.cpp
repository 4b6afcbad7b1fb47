#include "launch/serving/answer_copies.hpp"

#include "launch/folder/files/own_names.hpp"
#include "launch/serving/outbound.hpp"
#include "launch/status/progress.hpp"
#include "launch/system/files.hpp"

namespace spikemux::launch {
namespace {

/// Collective. The highest `merit` of all ranks, and the first rank that has it.
std::pair<std::uint32_t, Rank> best_of_all(Communicator& communicator, std::uint32_t merit) {
  const std::uint64_t own = std::uint64_t{merit} << 32 | static_cast<std::uint32_t>(~communicator.rank());
  const std::uint64_t best = all_reduce(communicator, Channel::main, {own}, Reduction::max)[0];
  return {static_cast<std::uint32_t>(best >> 32), static_cast<Rank>(~best)};
}

std::optional<FoundAnswers> readable_answers(const Path& folder, const Sealed& sealed = {}) try {
  return FoundAnswers(folder, after_all_answers, sealed);
} catch (const ReadFailure&) {  // Another machine may have them.
  return {};
}

}  // namespace

AnswerCopies::AnswerCopies(Communicator& communicator, const Job& job, Disk& disk, DiskWatch& watch)
    : communicator_(communicator),
      job_(job),
      disk_(disk),
      is_needed_(job.is_served && !job.is_temporary && communicator.machines().count() > 1),
      may_keep_(communicator.rank() != 0 &&
                speaks_for_machine(communicator.rank(), communicator.machines(), {})),
      file_(job.folder / copied_answers_name),
      first_seal_(watch, job.folder / answers_seal_name, job.check_folder),
      seal_(watch, job.folder / copied_answers_seal_name, job.check_folder) {}

void AnswerCopies::use_seals_for(std::uint64_t launch) {
  first_seal_.use_for(launch);
  seal_.use_for(launch);
  copied_ = {};  // It may have been damaged since.
}

bool AnswerCopies::fetch(const AnswerFile* own, Step saved) {
  if (!is_needed_ || saved == 0) return false;
  std::optional<FoundAnswers> found;
  const bool is_open = own != nullptr && own->is_open();
  if (communicator_.rank() == 0 && !is_open)
    found = readable_answers(job_.folder, sealed_answers(first_seal_, job_.folder));
  const auto reach = [&] { return found ? found->last.step : 0; };
  if (best_of_all(communicator_, is_open ? saved : reach()).first >= saved) return false;
  if (communicator_.rank() == 0) first_seal_.remove();
  if (may_keep_) found = readable_answers(job_.folder);
  const Rank sender = best_of_all(communicator_, reach()).second;
  if (sender == 0) return false;
  const sim::LogPlace end = place_of(communicator_, sender, found ? found->events_end : sim::LogPlace());
  std::optional<sim::KnownLog> log;
  if (communicator_.rank() == sender) log.emplace(found.value().log.files, end);
  send(sender, 0, std::move(log), 0, end.bytes);
  return true;
}

Rank AnswerCopies::choose_keeper(const sim::LogPlace& end) {
  std::uint32_t merit = 0;
  if (may_keep_) forget_missing_names(job_.folder);
  if (may_keep_ && !has_place(job_.folder / answers_name, end)) {
    // In another rack, and as far along the list as can be.
    const Machine count = communicator_.machines().count(),
                  own = communicator_.machines().of(communicator_.rank());
    const std::vector<std::string>& racks = job_.settings.racks;
    const bool is_apart = racks.size() == count && racks[own] != racks[0];
    merit = (is_apart ? count : 0) + std::min(own, count - own);
  }
  return best_of_all(communicator_, merit).second;
}

void AnswerCopies::update(const AnswerFile* own, bool checks_all) {
  if (!is_needed_) return;
  const sim::LogPlace end = place_of(communicator_, 0, own != nullptr ? own->events_end() : sim::LogPlace());
  const Rank keeper = end.entries > 0 ? choose_keeper(end) : 0;
  if (keeper == 0) return;
  const bool keeps = communicator_.rank() == keeper;
  if (keeps && copied_.entries == 0) {
    copied_ = seal_.find({&file_, 1}).place;
    if (copied_.entries > 0) copy_ = seal_.reopen(file_);
  }
  const bool is_sound =
      keeps && (checks_all ? is_known_to_hold(file_, {}, copied_) : has_place(file_, copied_));
  sim::LogPlace from = place_of(communicator_, keeper, is_sound ? copied_ : sim::LogPlace());
  // The first rank's file is cut if the script has missed some events, which may then come in other pieces.
  const Path first = job_.folder / answers_name;
  from =
      place_of(communicator_, 0,
               own != nullptr && from.bytes <= end.bytes && has_place(first, from) ? from : sim::LogPlace());
  std::optional<sim::KnownLog> log;
  if (own != nullptr)
    log.emplace(std::vector{first, job_.folder / spare_answers_name}, end, from,
                [&] { first_seal_.remove(); });
  if (keeps) copied_ = {};
  send(0, keeper, std::move(log), from.bytes, end.bytes);
  if (!keeps || !is_known_to_hold(file_, from, end)) return;
  copied_ = end;
  seal_.set({end});
}

void AnswerCopies::send(Rank sender, Rank receiver, std::optional<sim::KnownLog> log, std::uint64_t first,
                        std::uint64_t end) {
  const bool receives = communicator_.rank() == receiver;
  std::optional<LogDraft> draft;
  if (receives && first == 0) draft.emplace(disk_, file_);
  for (std::uint64_t at = first; at < end;) {
    std::vector<Parcel> parcels;
    if (communicator_.rank() == sender) parcels.push_back({receiver, log.value().next_bytes()});
    const std::uint64_t size = parcels.empty() ? 0 : parcels[0].bytes.size();
    for (const Parcel& parcel : communicator_.all_to_all(Channel::main, std::move(parcels)))
      draft ? draft->write(parcel.bytes) : copy_->write(at, parcel.bytes);
    at += all_reduce(communicator_, Channel::main, {size}, Reduction::max)[0];
  }
  if (draft) {
    copy_ = draft->install();
  } else if (receives && first < end) {
    copy_->sync();
  }
}

}  // namespace spikemux::launch
