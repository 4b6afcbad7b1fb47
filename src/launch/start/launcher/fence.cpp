#include "launch/start/launcher/fence.hpp"

#include "launch/start/session/gathering.hpp"
#include "launch/system/secret.hpp"

namespace spikemux::launch {
namespace {

void judge_newcomers(const Fence& fence, Communicator& communicator) {
  const Job& job = fence.job;
  const bool has_simulated = job.memory->last_noted().epoch != 0;
  const unsigned asks = fence.is_unjudged && !has_simulated ? 1 : 0;
  if (all_reduce(communicator, Channel::main, {asks}, Reduction::max)[0] == 0) return;
  const bool evicts = job.settings.evict_after.has_value();
  FolderState own{.manifest = {}};
  if (fence.disk != nullptr) {
    own.accepts_lost_steps = job.consent.lost_steps && !has_simulated;
    own.secret = fence.secret;
    own.standings = standings_in(job.folder, evicts, /*has_secret=*/true);
    if (!has_simulated) own.standings.front().of_machine = fence.recollection;
  }
  std::vector<FolderState> folders;
  for (const Bytes& each : communicator.all_gather(Channel::main, own.encode()))
    folders.push_back(FolderState::decode(each));
  const Gathering gathering(std::move(folders), nullptr, job.manifest);
  // No replaced machine gets past a script's first one, so only a later resume is in danger. The script
  // goes on in a new run.
  if (job.is_served && gathering.lacks_most_disks())
    throw Fault("more than half of the run's disks were replaced at once");
  if (job.is_served) return;
  if (const std::string refusal = gathering.refusal(job.folder); !refusal.empty()) throw Fault(refusal);
}

}  // namespace

void Fence::before_joining(Disk& own_disk) {
  disk = &own_disk;
  if (has_other_disks) remember_generations(*disk, job.folder, host_options, listed, history);
}

void Fence::on_join(Communicator& communicator) const {
  judge_newcomers(*this, communicator);
  Meeting meeting{.id = all_reduce(communicator, Channel::main, {communicator.rank() == 0 ? random_id() : 0},
                                   Reduction::max)[0],
                  .epoch = communicator.liveness().epoch,
                  .secret = secret};
  const bool notes = disk != nullptr && has_other_disks;
  const auto note = [&] {
    if (notes) remember_generations(*disk, job.folder, host_options, listed, {history.latest()}, &meeting);
  };
  if (notes) meeting.disk = *std::ranges::find_if(history.latest().machines, is_on_own_disk);
  note();
  // This sum also shows that all have noted the meeting. The collectives that follow keep all ranks from
  // writing a mark until all have noted that too.
  const unsigned counts = notes && meeting.disk == host_options.index ? 1 : 0;
  meeting.disks = static_cast<Machine>(all_reduce(communicator, Channel::main, {counts}, Reduction::sum)[0]);
  note();
  // A machine that remembers the meeting needs the others' folders to know how many disks it had.
  communicator.barrier(Channel::main);
  if (disk == nullptr) return;
  machine_note.write_meeting(meeting);
  memory.note_meeting(meeting.id);
}

}  // namespace spikemux::launch
