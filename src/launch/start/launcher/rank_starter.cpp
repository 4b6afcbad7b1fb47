#include "launch/start/launcher/rank_starter.hpp"

namespace spikemux::launch {

RankStarter::RankStarter(const Job& job, const MachineList& list, Machine machine, Bytes secret,
                         Digest generation, StatusFile& launcher, std::span<const Rank> first_numbers)
    : job_(job),
      machine_(machine),
      launcher_(launcher),
      first_numbers_(first_numbers.begin(), first_numbers.end()),
      cores_(list.sharers(machine, job.settings.processes), job.settings.engine.threads,
             job.settings.workers),
      options_{.machines = list.machines(job.settings.processes),
               .endpoints = {},
               .secret = std::move(secret),
               .run = agreement_digest(job.manifest),
               .generation = generation,
               .spin = cores_.plentiful(),
               .on_refusal = mention} {
  if (list.count() > 1) options_.endpoints = list.rank_endpoints(machines());
  if (list.count() > 1 || machines().processes() == 1) return;
  for (Rank rank = 0; rank < machines().processes(); ++rank) {
    options_.endpoints.push_back(
        {loopback_address, listeners_.emplace_back(listen_on_free_port(ListenOn::loopback)).port});
  }
}

Outcome RankStarter::be_rank(Rank position, const Monitor::EndNow& end_now) {
  const Rank rank = machines().ranks_on(machine_)[position];
  launcher_.close();
  StatusFile status(
      StatusFile::Unopened(), job_.folder,
      {.index = rank, .launcher = launcher_.status().launcher, .generation = launcher_.status().generation},
      first_numbers_[position]);
  const auto open_status = [&, first = status.status()] {
    job_.check_folder();
    status.open(first);
  };
  const auto transport = connect(rank);
  return run_rank(job_, {*transport, status, notes_[position], cores_, position, position == 0, end_now,
                         std::bind_front(&RankStarter::is_starved, this), open_status});
}

bool RankStarter::is_starved(Rank rank) const {
  const Machine machine = machines().of(rank);
  if (machine != machine_) return starved_machines_[machine];
  const std::span<const Rank> here = machines().ranks_on(machine_);
  return notes_[std::ranges::find(here, rank) - here.begin()].is_starved();
}

std::unique_ptr<Transport> RankStarter::connect(Rank rank) {
  if (machines().processes() == 1) return make_solo_transport();
  options_.rank = rank;
  options_.listener = listeners_.empty() ? -1 : listeners_[rank].socket.release();
  listeners_.clear();
  return make_tcp_transport(options_);
}

}  // namespace spikemux::launch
