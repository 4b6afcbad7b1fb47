#!/bin/bash
# Runs a model, or a branch from the run in the folder ORIGIN, across as many time limits as it takes:
#
#   sbatch [--nodes=N ...] job.sh MODEL DIR [options of spikemux run]
#   sbatch [--nodes=N ...] job.sh ORIGIN DIR [options of spikemux branch]
#
# Five minutes before the limit Slurm warns the ranks, which save and stop. The script then puts its own job
# back into the queue, and the same command goes on from there. DIR must be on a shared file system.
#
# After a fault the run goes on in the same job, without a node that is down or silent, or that has failed twice.
# Submit with SPIKEMUX_SPARE_NODES=N to keep N of the job's nodes idle until they are needed.
#
# The ranks use MPI through PMIx, or the job fails: it never falls back to a slower network unseen. Submit with
# SLURM_MPI_TYPE set to another plugin of `srun --mpi=list` if your MPI needs one. For TCP set it to `none`, and
# name the fast network with --interface.
#
# Where a core has two hardware threads, Slurm counts each as a CPU. --threads-per-core=1 makes it count whole cores.
#
#SBATCH --job-name=spikemux
#SBATCH --nodes=4
#SBATCH --ntasks-per-node=1
#SBATCH --cpus-per-task=48
#SBATCH --threads-per-core=1
#SBATCH --time=12:00:00
#SBATCH --signal=USR1@300
#SBATCH --requeue
#SBATCH --no-kill
#SBATCH --open-mode=append

start=$1 folder=$2
shift 2
# An origin may be gone by the time that its branch is requeued.
if [[ -d $start || (! -e $start && -e $folder/model/origin.toml) ]]; then command=branch; else command=run; fi
plugin=${SLURM_MPI_TYPE:-pmix}
if [[ $plugin != none ]]; then set -- --transport mpi "$@"; fi

# A silent node costs this long. The last of a repeated option counts, so yours wins.
set -- --timeout 30 "$@"
warning_s=300 # as in --signal above
# Enough to outlast the five minutes for which a file server may keep a lost node's locks.
most_fruitless_attempts=10

status_of() { spikemux status "$folder" --json 2>/dev/null | grep -Po "\"$1\":\"?\K\w+"; }
saved_step() { status_of last_saved_step || echo 0; }

# The number of an array's last element names the whole array, and SLURM_ARRAY_* may be the submitter's.
own_row_of_queue() (
  unset "${!SQUEUE_@}" # the user's default filters
  for pause in 1 2 4 8 0; do
    squeue --noheader --all --array --states=all --jobs="$SLURM_JOB_ID" --format='%A %i %T %r' |
      grep "^$SLURM_JOB_ID " && exit
    sleep "$pause"
  done
  echo "job.sh: not going on, since squeue does not tell whether job $SLURM_JOB_ID was cancelled" >&2
)

# Takes the job's state. The warning makes it SIGNALING until every node has answered, and after
# `scancel --signal=TERM` it still counts as running.
is_live() { [[ $1 =~ ^(RUNNING|SIGNALING|RESIZING|SUSPENDED|STOPPED)$ && -z $terminated ]]; }

requeue_if_worthwhile() {
  # A job that saved nothing new, as on a full disk, would only fail again.
  (($(saved_step) > saved_before)) || return
  local job state reason
  read -r _ job state reason < <(own_row_of_queue)
  # Slurm would requeue a cancelled job too.
  if [[ $reason == TimeLimit ]] || is_live "$state"; then
    scontrol requeue "$job" && saved_before=$(saved_step)
  fi
}

# shellcheck disable=SC2317  # The trap calls it.
on_sigterm() {
  terminated=yes
  # The signal may have been for this script alone.
  kill -USR1 "$step" 2>/dev/null
  # The time limit sends it too, and if a rank hangs, the step outlasts this script.
  requeue_if_worthwhile
}

# shellcheck disable=SC2317  # The trap calls it.
on_sigusr1() {
  stop_wanted=yes
  kill -USR1 "$step" 2>/dev/null
}

# Fills `nodes` and `tasks_on`. Slurm writes the tasks as in 2(x3),1.
list_nodes() {
  mapfile -t nodes < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
  local entry times i=0
  for entry in ${SLURM_TASKS_PER_NODE//,/ }; do
    [[ $entry =~ ([0-9]+)(\(x([0-9]+)\))? ]]
    for ((times = ${BASH_REMATCH[3]:-1}; times > 0; times--)); do tasks_on[${nodes[i++]}]=${BASH_REMATCH[1]}; done
  done
}

leave_out() {
  [[ ${left_out[$1]} ]] || echo "job.sh: leaving out $1, which $2" >&2
  left_out[$1]=yes
}

# Takes a field of squeue's --format.
own_field() (
  unset "${!SQUEUE_@}"
  SLURM_TIME_FORMAT=%s squeue --noheader --all --array --jobs="$SLURM_JOB_ID" --format="%A $1" |
    grep -Po "^$SLURM_JOB_ID \K.+"
)

# Ranks that are lost cannot heed the warning, and new ones get none. Slurm sends it up to a minute early.
is_past_warning() {
  local end
  end=$(own_field %e)
  [[ $end =~ ^[0-9]+$ ]] && ((end - $(date +%s) < warning_s + 60))
}

leave_out_lost_nodes() {
  local node list
  list=$(own_field %N) && list=$(scontrol show hostnames "$list") || return
  for node in "${nodes[@]}"; do
    grep -qxF "$node" <<<"$list" || leave_out "$node" "Slurm has taken from the job"
  done
}

# Takes ranks as the program names them, such as "2 on a, 5-7 on c and 9 more", and sets `silent_ranks`.
note_silence() {
  local rest=", $1" ranks=() rank more=0 range=', ([0-9]+)(-([0-9]+))?([ ,].*|$)' others=' and ([0-9]+) more'
  if [[ $rest =~ $others ]]; then more=${BASH_REMATCH[1]}; fi
  while [[ $rest =~ $range ]]; do
    rest=${BASH_REMATCH[4]}
    for ((rank = BASH_REMATCH[1]; rank <= ${BASH_REMATCH[3]:-BASH_REMATCH[1]}; rank++)); do ranks+=("$rank"); done
  done
  # Whoever misses most of the others is cut off itself, and they name it.
  if ((2 * (${#ranks[@]} + more) <= ${#node_of_rank[@]})); then silent_ranks=${ranks[*]}; fi
}

# Fills `chosen` and `node_of_rank`, and fails if no node is left.
choose_nodes() {
  chosen=() node_of_rank=()
  local node task
  for node in "${nodes[@]}"; do
    if [[ ${left_out[$node]} ]] || ((${#chosen[@]} == ${#nodes[@]} - spares)); then continue; fi
    chosen+=("$node")
    for ((task = 0; task < ${tasks_on[$node]}; task++)); do node_of_rank+=("$node"); done
  done
  ((${#chosen[@]} > 0))
}

become_step() {
  # As in a requeued job, the ranks of a later attempt wait for the last one's locks.
  export SLURM_RESTART_COUNT=$((${SLURM_RESTART_COUNT:-0} + attempts))
  local IFS=,
  # Some versions of srun do not inherit the cores per task. Its own way to end a failed step is SIGTERM, which the
  # ranks would take for a request to stop.
  # A step keeps its cores until Slurm notices its lost node, so the next one overlaps it.
  exec srun --mpi="$plugin" --cpus-per-task="${SLURM_CPUS_PER_TASK:-1}" \
    --threads-per-core="${SLURM_THREADS_PER_CORE:-1}" --kill-on-bad-exit=0 --no-kill=off --overlap \
    --nodelist="${chosen[*]}" --nodes="${#chosen[@]}" --ntasks="${#node_of_rank[@]}" --distribution=block \
    spikemux "$command" "$start" --out "$folder" --resume "$@"
}

step_ends_within() { timeout "$1" tail --pid="$step" --sleep-interval=0.1 --follow /dev/null; }

# Slurm restarts no rank, so a failed one ends the step. srun would wait for minutes to hear from a lost node.
end_step() {
  for signal in TERM KILL; do
    step_ends_within 2 && return
    kill -"$signal" "$step" 2>/dev/null
  done
}

note_failure() {
  [[ -z $first_failed ]] || return
  first_failed=$1 first_failure=$2
  end_step &
}

# Sets `status`, the `silent_ranks` for which the others gave up, and the node that failed first, with its words.
attempt() {
  silent_ranks='' first_failed='' first_failure='' was_locked_out=''
  local line messages has_finished
  local gave_up='^spikemux: .*(no answer from|no progress for .* waiting for|waited .* for) ranks? ([0-9].*)'
  local task_failed='^srun: error: ([^ :]+): tasks? [-0-9,]+: (.*)'
  local node_lost='^srun: error: (Node failure on|Task launch .* failed on node) ([^] :[]+)(:|$)'
  { exec {messages}< <(become_step "$@" 2>&1 >&3); } 3>&1
  step=$!
  while read -r -u "$messages"; do
    line=$REPLY
    printf '%s\n' "$line" >&2
    if [[ -z $silent_ranks && $line =~ $gave_up ]]; then
      note_silence "${BASH_REMATCH[2]}"
      end_step &
    elif [[ $line =~ $node_lost ]]; then
      leave_out "${BASH_REMATCH[2]}" "srun cannot use"
      note_failure "${BASH_REMATCH[2]}"
    elif [[ $line == "spikemux: waited "*" for an earlier command "* ]]; then
      was_locked_out=yes
    elif [[ $line == "spikemux: asked to stop, "* ]]; then
      stop_wanted=yes
    elif [[ $line == "spikemux: finished at "* ]]; then
      has_finished=yes
      step_ends_within 30 || end_step & # No rank is left to miss a node that is lost now.
    elif [[ $line =~ $task_failed ]]; then
      note_failure "${BASH_REMATCH[@]:1}"
    fi
  done
  exec {messages}<&-
  # Each signal ends a wait.
  while kill -0 "$step" 2>/dev/null; do wait "$step"; done
  wait "$step"
  status=$?
  # The tasks that srun has killed hide a refusal, or the run's end.
  if [[ $first_failure == *"exit code 2" ]]; then status=2; fi
  if [[ $has_finished ]]; then status=0; fi
}

# Only the folder knows whether the run has finished or was stopped: a starter may exit with 0 all the same.
has_ended() {
  local state
  state=$(status_of state)
  if ((status == 0)) && [[ $state != finished ]]; then status=3; fi
  ((status == 0 || status == 2)) ||
    [[ $state == stopped && -z $silent_ranks$was_locked_out && ($status == 3 || $first_failure == *"exit code 3") ]]
}

prepare_next_attempt() {
  local state saved rank
  read -r _ _ state _ < <(own_row_of_queue)
  saved=$(saved_step)
  ((attempts++, fruitless = saved > last_saved ? 0 : fruitless + 1, last_saved = saved))
  [[ -z $stop_wanted ]] || return
  is_live "$state" && ((fruitless < most_fruitless_attempts)) && ! is_past_warning || return
  leave_out_lost_nodes
  if [[ $silent_ranks ]]; then
    for rank in $silent_ranks; do leave_out "${node_of_rank[rank]}" "the other ranks cannot reach"; done
  elif [[ $first_failed && -z $was_locked_out ]]; then
    if [[ ${has_failed[$first_failed]} ]]; then leave_out "$first_failed" "has failed twice"; fi
    has_failed[$first_failed]=yes
  fi
  choose_nodes && echo "job.sh: going on from step $saved on ${#chosen[@]} of ${#nodes[@]} nodes" >&2
}

declare -A tasks_on left_out has_failed
list_nodes
spares=${SPIKEMUX_SPARE_NODES:-0}
if [[ ! $spares =~ ^(0|[1-9][0-9]*)$ ]] || ((spares >= ${#nodes[@]})); then
  echo "job.sh: SPIKEMUX_SPARE_NODES must be a whole number below the job's ${#nodes[@]} nodes, not '$spares'" >&2
  exit 2
fi
choose_nodes
saved_before=$(saved_step) terminated='' stop_wanted=''
last_saved=$saved_before attempts=0 fruitless=0
trap on_sigterm TERM
trap on_sigusr1 USR1
attempt "$@"
until has_ended || ! prepare_next_attempt || [[ $terminated$stop_wanted ]]; do attempt "$@"; done

if ((status != 0)); then requeue_if_worthwhile; fi
exit "$status"
